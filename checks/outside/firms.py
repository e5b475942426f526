"""What the firms run beside their validators: gateways, exporters and a database.

Their faults come at random moments, all through those of the validators. Gateways and exporters
must outlast everything, so one that ends by itself has failed.
"""

import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from database import ADDRESS, Database
from envelopes import LONGEST
from founding import quietly
from port import GATEWAY_PORT
from record import Pen

DISK_BYTES = 1 << 30
# The lifetimes are slots for each validator, since the log grows with their number.
SHORT, VERY_SHORT = 100, 40
GATEWAYS = 4
# This one may turn to no other validator.
PINNED = 3
# Stands for one of the first three validators, which never lie.
ANY = object()
# The topic of each table. Two exporters race for the first.
TABLES = {"everything": None, "only_bob": "bob"}
EXPORTERS = ["everything", "everything", "only_bob"]
# Not the shared one, so that a seed still fixes the faults of the validators.
random = Random()


class Firms:
    def __init__(self, programs: Path, folder: Path, n: int, logs: Path, pen: Pen):
        self.tidelog, self.folder, self.logs, self.pen = programs / "tidelog", folder, logs, pen
        self.access = ["--cluster", folder / "cluster.toml", "--ca", folder / "port.pem"]
        self.access += ["--identity", folder / "identity.pem"]
        self.database = Database(folder / "database", logs)
        self.processes: dict[str, subprocess.Popen] = {}
        self.commands: dict[str, list] = {}

        # The first has the defaults. The third is at home with a validator that will lie. The others
        # move at each start, so that what they send again meets no retry cache and is ordered twice.
        self._add_gateway(0, ["--node", 0], LONGEST)
        self._add_gateway(1, ["--node", ANY], SHORT * n)
        self._add_gateway(2, ["--node", n - 1], LONGEST)
        self._add_gateway(PINNED, ["--via", ANY], VERY_SHORT * n)
        for number, table in enumerate(EXPORTERS):
            self.commands[f"exporter-{number}"] = [*self._export(table, TABLES[table]), "--follow"]
        for name in self.commands:
            self._start(name)

        self._calm, self._threads = threading.Event(), ThreadPoolExecutor(len(self.commands) + 1)
        self._faults = [self._threads.submit(self._mistreat, name) for name in self.commands]
        self._faults.append(self._threads.submit(self._mistreat_database))

    def _add_gateway(self, number: int, home: list, lifetime: int):
        disk = self.folder / (name := f"gateway-{number}")
        disk.mkdir()
        quietly("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk)
        self.pen.note("gateway", gateway=number)
        self.commands[name] = [
            *("gateway", *home, "--listen", f"127.0.0.1:{GATEWAY_PORT + number}"),
            *("--dir", disk / "outbox", "--lifetime", lifetime),
        ]
        # Only its first start may make the outbox, and no fault may cut that one short.
        first = self._run(name, [*self.commands[name], "--new"])
        while "serves at" not in (self.logs / f"{name}.log").read_text():
            assert first.poll() is None, f"{name} could not make its outbox"
            time.sleep(0.05)
        first.terminate()
        first.wait()

    def _export(self, table: str, topic: str | None) -> list:
        topics = ["--topic", topic] if topic else []
        return ["export", "--database", ADDRESS, "--table", table, *topics]

    def _run(self, name: str, command: list) -> subprocess.Popen:
        command = [random.randrange(3) if word is ANY else word for word in command]
        words = [str(word) for word in [self.tidelog, *command, *self.access]]
        with open(self.logs / f"{name}.log", "a") as log:
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _start(self, name: str):
        self.processes[name] = self._run(name, self.commands[name])

    def _end(self, name: str, how=SIGKILL):
        process = self.processes.pop(name)
        if (code := process.poll()) is not None:
            self.pen.note("missed", who=name, why=f"it ended by itself, with {code}")
        process.send_signal(how)
        process.wait()

    def _mistreat(self, name: str):
        faults = [self._kill, self._kill, self._kill_often, self._stop, self._pause]
        faults += [self._fill_disk] if name.startswith("gateway") else []
        while not self._calm.wait(random.uniform(1, 15)):
            fault = random.choice(faults)
            self.pen.note("fault", what=f"{fault.__name__} {name}")
            fault(name)

    def _kill(self, name: str, how=SIGKILL):
        self._end(name, how)
        self._stay_away()
        self._start(name)

    def _stop(self, name: str):
        self._kill(name, SIGTERM)

    def _kill_often(self, name: str):
        """Some of these hit it as it starts."""
        for _ in range(6):
            self._end(name)
            self._start(name)
            time.sleep(random.expovariate(1 / 0.2))

    def _pause(self, name: str):
        self.processes[name].send_signal(SIGSTOP)
        self._stay_away()
        self.processes[name].send_signal(SIGCONT)

    def _fill_disk(self, name: str):
        disk = self.folder / name
        size = shutil.disk_usage(disk).used + 4096
        # That is refused if the gateway has written more meanwhile, and it then escapes this once.
        with suppress(subprocess.CalledProcessError):
            quietly("mount", "-o", f"remount,size={size}", "disk", disk)
        self._stay_away()
        if random.random() < 0.5:
            self._end(name)
        quietly("mount", "-o", f"remount,size={DISK_BYTES}", "disk", disk)
        if name not in self.processes:
            self._start(name)

    def _stay_away(self):
        """Often for long enough that short-lived payments expire."""
        self._calm.wait(random.choice([0.1, 1, 4, 8]))

    def _mistreat_database(self):
        while not self._calm.wait(random.uniform(5, 40)):
            fault = random.choice([self.database.crash, self.database.go_back])
            self.pen.note("fault", what=f"{fault.__name__} database")
            fault()

    def calm(self):
        """Ends the faults, and leaves everything running."""
        self._calm.set()
        for fault in self._faults:
            fault.result()

    def export_once(self, table: str, topic: str | None, first: int, timeout_s: float) -> bool:
        """Fills a new table from `first` on, and says whether the command claims that it is whole."""
        process = self._run(table, [*self._export(table, topic), "--from", first])
        try:
            return process.wait(timeout_s) == 0
        except subprocess.TimeoutExpired:
            process.kill()
            return False

    def close(self):
        self.calm()
        for name in list(self.processes):
            self._end(name)
        self.database.stop()
