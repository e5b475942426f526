"""A real PostgreSQL server for the exporters, and what a consumer sees in its tables."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from founding import quietly

ADDRESS = "postgresql://postgres@127.0.0.1/postgres"
# The server refuses to run as root, which is what the check is in its own user namespace.
AS_NOBODY = ["unshare", "--map-user=65534", "--map-group=65534"]
# One statement, and so one snapshot. It does not ask for rows to be below the position.
ROWS = """
SELECT json_build_object('first', first_slot, 'next', next_slot, 'rows', (
    SELECT coalesce(json_agg(json_build_array(
        slot, index, left(encode(sha256(data), 'hex'), 16), key, topics, expiry
    ) ORDER BY slot, index), '[]') FROM {table} WHERE slot >= {first} AND slot < {end}
)) FROM {table}_position
"""


def _program(name: str) -> Path:
    debian = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
    if folder := os.environ.get("POSTGRES_BIN") or (debian and debian[-1]):
        return Path(folder) / name
    raise RuntimeError("install PostgreSQL, or set POSTGRES_BIN to the folder that has its initdb")


class Database:
    def __init__(self, folder: Path, logs: Path):
        self.folder, self.backup, self.logs = folder, folder.with_suffix(".backup"), logs
        settings = "-U postgres -A trust --no-sync --no-locale".split()
        quietly(*AS_NOBODY, _program("initdb"), "-D", folder, *settings)
        self._start()

    def _start(self):
        # A crash then loses the newest commits, which exporters must notice.
        settings = ["--synchronous_commit=off", "--unix_socket_directories=", "--max_wal_size=64MB"]
        command = [*AS_NOBODY, _program("postgres"), "-D", self.folder, *settings]
        with open(self.logs / "database.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self):
        """As in a crash, but with all its processes."""
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def crash(self):
        self.stop()
        self._start()

    def go_back(self):
        """Makes a backup, or is restored from the one that it made last time."""
        self.stop()
        if self.backup.exists():
            shutil.rmtree(self.folder)
            self.backup.rename(self.folder)
        else:
            shutil.copytree(self.folder, self.backup)
        self._start()


def rows(table: str, first: int, end: int) -> dict | None:
    """The table's position, and its rows in those slots. None while it cannot be read."""
    query = ROWS.format(table=table, first=first, end=end)
    done = subprocess.run([_program("psql"), "-AtXc", query, ADDRESS], capture_output=True)
    return json.loads(done.stdout) if done.returncode == 0 and done.stdout.strip() else None
