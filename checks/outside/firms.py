"""What the firms run beside their validators: gateways, exporters and databases.

Their faults come at random moments, all through those of the validators. Gateways and exporters
must outlast everything, so one that ends by itself has failed.
"""

import resource
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import gateways
from database import EXPORTS_PORT, OUTBOX_PORT, Database, address
from founding import quietly
from gateways import OUTBOXES, SHARED
from port import GatewayPort
from record import Pen

DISK_BYTES = 1 << 30
# The topic of each table. Two exporters race for the first.
TABLES = {"everything": None, "only_bob": "bob"}
EXPORTERS = ["everything", "everything", "only_bob"]
# Not the shared one, so that a seed still fixes the faults of the validators.
random = Random()


class Firms:
    def __init__(self, programs: Path, folder: Path, n: int, logs: Path, pen: Pen):
        self.tidelog, self.folder, self.logs, self.pen = programs / "tidelog", folder, logs, pen
        self.n, self.processes, self.commands = n, {}, {}
        gateways.found(folder, ["localhost"], OUTBOXES)
        self.exports = Database(folder / "exports-database", EXPORTS_PORT, logs)
        self.outbox = Database(folder / "outbox-database", OUTBOX_PORT, logs)

        for numbers in OUTBOXES:
            for number in numbers:
                self._add_gateway(number)
            self.make_outbox(numbers[0])
        for number, table in enumerate(EXPORTERS):
            command = [*self._export(table, TABLES[table]), "--follow"]
            self.commands[f"exporter-{number}"] = command.copy
        for name in self.commands:
            self._start(name)

        self._turns = {name: threading.Lock() for name in [*self.commands, "outbox"]}
        self._calm, self._threads = threading.Event(), ThreadPoolExecutor(len(self.commands) + 2)
        self._faults = [self._threads.submit(self._mistreat, name) for name in self.commands]
        self._faults += map(self._threads.submit, [self._mistreat_exports, self._mistreat_outbox])
        threading.Thread(target=self._measure, daemon=True).start()

    def _add_gateway(self, number: int):
        disk = self.folder / (name := f"gateway-{number}")
        disk.mkdir()
        quietly("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk)
        self.commands[name] = lambda: self._gateway(number)

    def _gateway(self, number: int) -> list:
        outbox = ["--outbox", address(OUTBOX_PORT)] if number in OUTBOXES[SHARED] else []
        return gateways.command(self.folder, self.n, number, outbox)

    def make_outbox(self, number: int):
        """No other start has `--new`, so no fault may ever make an outbox look lost."""
        process = self.run(f"gateway-{number}", [*self._gateway(number), "--new"])
        while GatewayPort(self.folder, number).ask("/livez")[0] != 200:
            if process.poll() is not None:
                raise RuntimeError(f"gateway {number} does not start: see its log in {self.logs}")
            time.sleep(0.05)
        process.kill()
        process.wait()

    def _export(self, table: str, topic: str | None) -> list:
        command = ["export", "--database", address(EXPORTS_PORT), "--table", table]
        return command + (["--topic", topic] if topic else []) + gateways.access(self.folder)

    def run(self, name: str, command: list) -> subprocess.Popen:
        words = [str(word) for word in [self.tidelog, *command]]
        with open(self.logs / f"{name}.log", "a") as log:
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _start(self, name: str):
        self.processes[name] = self.run(name, self.commands[name]())

    def _measure(self):
        while not self._calm.wait(0.5):
            for name, process in list(self.processes.items()):
                # The process may go at any moment.
                with suppress(OSError):
                    pages = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
                    if name.startswith("gateway"):
                        self.pen.note("took", who=name, memory=pages * resource.getpagesize())

    @contextmanager
    def spared(self, name: str):
        """Keeps its random faults from one process, and gives a way to kill and restart it."""

        def restart(meanwhile=lambda: None):
            self._end(name)
            meanwhile()
            self._start(name)

        with self._turns[name]:
            yield restart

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
            with self._turns[name]:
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

    def _mistreat_exports(self):
        while not self._calm.wait(random.uniform(5, 40)):
            fault = random.choice([self.exports.crash, self.exports.go_back])
            self.pen.note("fault", what=f"{fault.__name__} the exports' database")
            fault()

    def _mistreat_outbox(self):
        while not self._calm.wait(random.uniform(3, 30)):
            seconds = random.choice([0, 0, 0, 4, 12])
            with self._turns["outbox"]:
                self.pen.note("fault", what=f"{'freeze' if seconds else 'crash'} the shared outbox")
                self.outbox.freeze(seconds) if seconds else self.outbox.crash()

    def calm(self):
        """Ends the faults, and leaves everything running."""
        self._calm.set()
        for fault in self._faults:
            fault.result()

    def export_once(self, table: str, topic: str | None, first: int, timeout_s: float) -> bool:
        """Fills a new table from `first` on, and says whether the command claims that it is whole."""
        process = self.run(table, [*self._export(table, topic), "--from", first])
        try:
            return process.wait(timeout_s) == 0
        except subprocess.TimeoutExpired:
            process.kill()
            return False

    def close(self):
        self.calm()
        for name in list(self.processes):
            self._end(name)
        self.exports.stop()
        self.outbox.stop()
        for audit_log in self.folder.glob("gateway-*/*.audit"):
            shutil.copy(audit_log, self.logs)
