"""The export into a real PostgreSQL server (N32, N33)."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

from promises.harness import clients
from promises.harness.credentials import certify
from promises.harness.disks import copy
from promises.harness.processes import run, until
from promises.harness.world import NODES, PORT
from promises.wire import call

DATABASE_PORT = PORT + 99
# The server refuses to run as root.
NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
# The topic of each table that exporters keep up.
TABLES = {"only_a": "a", "everything": None}
# One statement, and so one snapshot.
SNAPSHOT = r"""
SELECT json_build_array(first_slot, next_slot, (SELECT json_agg(it) FROM (
    SELECT slot, index, translate(encode(data, 'base64'), E'\n', '') AS data, payer, time,{newer}
        encode(key, 'escape') AS key,
        ARRAY(SELECT encode(topic, 'escape') FROM unnest(topics) topic) AS topics
    FROM {table} WHERE slot >= {since} ORDER BY 1, 2
) it)) FROM {table}_position
"""


def url(host="127.0.0.1", query="", user="tidelog") -> str:
    return f"postgresql://{user}@{host}:{DATABASE_PORT}/postgres{query}"


class Database:
    def __init__(self, world):
        self.world, self.folder = world, world.root / "database"
        debian = max(Path("/usr/lib/postgresql").glob("*/bin"), default="/usr/bin")
        self.programs = Path(os.environ.get("POSTGRES_BIN", debian))
        # The program for whose exporters the tables are prepared.
        self.release = self.release_of_backup = None
        self.folder.mkdir()
        os.chown(self.folder, NOBODY, NOBODY)
        settings = "-U tidelog --no-sync --locale=C".split()
        run(*AS_NOBODY, self.programs / "initdb", "-D", self.folder, *settings)

    def start(self, *settings: str):
        command = [self.programs / "postgres", "-D", self.folder, "-p", DATABASE_PORT, "-k", ""]
        self.world.spawn("database", *AS_NOBODY, *command, *settings, cwd=self.folder)
        until(lambda: self.sql("SELECT 1"), 30, 0.2)

    def crash(self):
        self.world.kill("database", how=signal.SIGQUIT)

    def sql(self, query: str) -> str:
        command = [self.programs / "psql", url(), "-Atc", query]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def go_back(self):
        """Makes a backup, or is restored from the one that it made last time. It must be stopped."""
        if (backup := self.folder.with_suffix(".backup")).exists():
            copy(backup, self.folder)
            shutil.rmtree(backup)
            self.release = self.release_of_backup
        else:
            copy(self.folder, backup)
            self.release_of_backup = self.release

    def prepare(self, release: Path, table: str, *flags):
        """Does what an operator does once, before the exporters of `release` write `table`."""
        # The previous release makes its own tables.
        if release == self.world.programs / "tidelog":
            end = self.sql(f"SELECT next_slot FROM {table}_position").strip()
            step = ["create", "--cluster", self.world.cluster, *flags]
            step = ["adopt", "--next-slot", end] if end else step
            run(release, "export-tables", *step, "--database", url(), "--table", table)
        self.sql("CHECKPOINT")

    def note_table(self, table: str, topic: str | None, since=0, current_at=None) -> int:
        """Notes its rows from the slot `since` on, and returns its position."""
        newer = " account, not_after," * (self.release == self.world.programs / "tidelog")
        if not (text := self.sql(SNAPSHOT.format(table=table, since=since, newer=newer)).strip()):
            return 0
        first, end, entries = json.loads(text)
        slots, start = clients.checksums(entries or []), min(max(first, since), end)
        clients.note_read(self.world, "export", table, start, slots, topic, current_at, end, end)
        clients.note_times(self.world, table, entries or [])
        return end

    def make_certificate(self, name: str, address: str) -> Path:
        return certify(self.folder / f"{name}.crt", address, AS_NOBODY)


def racing_exporters(world, dice):
    """Exporters race and fail, and the database crashes with commits unwritten or goes back."""
    database, positions = Database(world), dict.fromkeys(TABLES, 0)
    exporters = {f"exporter-{at}": it for at, it in enumerate(["only_a", "only_a", "everything"])}
    export = ["export", "--cluster", world.cluster, "--database", url()]

    def start(name):
        if name == "database":
            database.start(
                "--synchronous_commit=off", "--shared_buffers=16MB", "--max_wal_size=64MB"
            )
        else:
            flags = "--follow", "--table", exporters[name], *topic_flags(exporters[name])
            world.spawn(name, database.release, *export, *flags)

    def topic_flags(table):
        return ["--topic", TABLES[table]] * bool(TABLES[table])

    def follow_the_release():
        """All exporters change their release together, as the manual says."""
        if (release := world.tidelog) != database.release:
            world.kill(*(name for name in exporters if name in world.processes))
            for table in TABLES:
                database.prepare(release, table, *topic_flags(table))
            database.release = release
            for name in exporters:
                start(name)

    def upset(victim):
        if victim == "database":
            database.crash()
            if dice.random() < 0.5:
                database.go_back()
            return start(victim)
        if (kills := dice.choice([0, 1, 1, 1, 6])) == 0:
            with world.paused(victim):
                time.sleep(dice.choice([0.1, 1, 4, 8]))
        for _ in range(kills):
            world.kill(victim, how=dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            start(victim)
            time.sleep(dice.expovariate(1 / 0.2))

    def has_reached(table, end):
        return int(database.sql(f"SELECT next_slot FROM {table}_position").strip() or 0) >= end

    start("database")
    for _ in clients.turns(world, 2.5):
        follow_the_release()
        for table, topic in TABLES.items():
            positions[table] = (
                database.note_table(table, topic, positions[table]) or positions[table]
            )
        if not world.calm:
            upset(dice.choice(["database", *exporters]))

    follow_the_release()
    sent, end = world.now(), world.status(world.nodes[0]).get("retrieved", 0)
    late = "late", "--from", max(0, end - 2000)
    database.prepare(database.release, *late)
    done = world.command(*export, "--table", *late)
    if world.expect("N32", "an export with no faults", done.returncode, 0):
        database.note_table("late", None, current_at=sent)
    for table, topic in TABLES.items():
        world.wait("N32", f"the table {table} to catch up", partial(has_reached, table, end), 60)
        database.note_table(table, topic)
    world.kill(*exporters)
    database.crash()


def exporter(world):
    """The exporter is given a table that is not its own, a password, and false certificates."""
    world.found()
    clients.insist(world, 0, "one", 100)
    clients.insist(world, 1, "two", 100)
    # Off loopback, the exporter must use TLS.
    host, other_host = "10.9.0.1", "10.9.0.2"
    database = Database(world)
    true_ca = "--database-ca", database.make_certificate("server", host)
    other_ca = "--database-ca", database.make_certificate("other", host)
    with open(database.folder / "pg_hba.conf", "a") as file:
        file.write("host all all 10.0.0.0/8 trust\n")
    database.start("--listen_addresses=*", "--ssl=on")

    def export(to, *flags, cluster=world.cluster):
        flags = "--database", to, "--state", world.root / "state", *flags
        return world.command("export", "--cluster", cluster, *flags, timeout=40)

    def tables():
        rows = database.sql("SELECT * FROM tidelog ORDER BY 1, 2")
        return rows.splitlines() + database.sql("SELECT * FROM tidelog_position").splitlines()

    def is_refused(what, reason, done):
        says_why = bool(done.returncode and re.search(reason, done.stderr, re.IGNORECASE))
        world.expect("N33", f"{what} is refused: {done.stderr[-200:]!r}", says_why, True)
        world.expect("N33", f"{what} shows the password", "secret" in done.stderr, False)

    is_refused("a database without tables", "export-tables create", export(url()))
    database.prepare(world.tidelog, "tidelog")
    world.expect("N33", "a first export", export(url()).returncode, 0)
    before = tables()
    assert len(before) == 3, before
    clients.insist(world, 0, "three", 100)

    is_refused("another topic", "topic|the whole log", export(url(), "--topic", "a"))
    is_refused("another first slot", "slot", export(url(), "--from", 1))
    is_refused("another cluster", "cluster", export(url(), cluster=_start_another_cluster(world)))
    keywords = f"host=127.0.0.1 port={DATABASE_PORT} user=tidelog dbname=postgres password=secret"
    for to in url(user="tidelog:secret"), url(query="?password=secret"), keywords:
        is_refused(f"a password, as in {to},", "password", export(to))
    for to in url(host), url(query="?sslmode=require"), url(host, "?sslmode=prefer"):
        is_refused(f"an unknown certificate at {to}", "certif|authorit", export(to))
    is_refused("another certificate", "certif", export(url(host), *other_ca))
    is_refused("another host's name", "certif", export(url(other_host), *true_ca))

    world.expect("N33", "the table is as it was", tables() == before, True)
    world.expect("N33", "the control exits with", export(url(host), *true_ca).returncode, 0)
    world.expect("N33", "the control adds its row", len(tables()), 4)

    database.sql("CREATE TABLE old AS TABLE tidelog; TRUNCATE tidelog")
    database.sql("INSERT INTO tidelog TABLE old")
    clients.insist(world, 0, "four", 100)
    is_refused("a table that somebody has loaded", "export-tables adopt", export(url()))
    world.expect("N33", "the loaded table gets no row", len(tables()), 4)
    database.prepare(world.tidelog, "tidelog")
    world.expect("N33", "once it is adopted, the export exits with", export(url()).returncode, 0)
    world.expect("N33", "the adopted table gets its row", len(tables()), 5)
    clients.finish(world)


def _start_another_cluster(world) -> Path:
    folder, port = world.root / "another", PORT + 60
    run(world.tidelog, "dev", "--no-run", "--dir", folder, "--base-port", port)
    for node in NODES:
        config = folder / f"node-{node}/node.toml"
        world.spawn(f"another-{node}", world.tidelog, "node", "--config", config)
    until(lambda: call(port, "/v1/transactions", b"foreign")[0] == 200, 60)
    return folder / "cluster.toml"
