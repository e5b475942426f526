"""Runs the payers of each gateway, the forger and the payees, each in a process of their own."""

import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import SETTLE_S
from firms import GATEWAYS, TABLES, Firms
from payees import Payees
from payers import Forger, Payers
from port import Port
from record import Pen


class Running:
    """Tells an application when to begin nothing new, and when to give up on the rest."""

    def __init__(self, stop):
        self.stop, self.deadline = stop, float("inf")

    def may_wait(self) -> bool:
        return time.time() < self.deadline


class Applications:
    def __init__(self, firms: Firms, record: Path):
        self.firms, self.record, folder = firms, record, firms.folder
        spawn = multiprocessing.get_context("spawn")
        self._stop = spawn.Event()
        kinds = {f"payers-{it}": (Payers, folder, it) for it in range(GATEWAYS)}
        kinds |= {"forger": (Forger, folder, firms.tidelog), "payees": (Payees, folder)}
        self._processes = [
            spawn.Process(target=_serve, args=(record, name, self._stop, *kind), daemon=True)
            for name, kind in kinds.items()
        ]
        for process in self._processes:
            process.start()

    def finish(self):
        """Lets all that is open settle, and then reads each table whole. New readers come last."""
        self.firms.calm()
        stopped_at = self._retrieved()
        self._stop.set()
        for process in self._processes:
            process.join()
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("an application failed, so the record is not whole")

        reader = Payees(self.firms.folder, Pen(self.record, "tables"), None)
        reader.read_impatiently(stopped_at, self._retrieved(), SETTLE_S)
        for table, topic in TABLES.items():
            reader.read_whole_table(table, topic)
        for table, topic in ("late", None), ("late_alice", "alice"):
            asked, first = time.time(), max(0, stopped_at - random.randrange(1000))
            if self.firms.export_once(table, topic, first, SETTLE_S):
                reader.read_whole_table(table, topic, asked)
            else:
                reader.pen.note("missed", who=table, why="its export does not succeed")

    def _retrieved(self) -> int:
        return Port(self.firms.folder, 0).ask("/v1/status")[1]["retrieved"]


def _serve(record: Path, name: str, stop, kind, *arguments):
    running = Running(stop)
    jobs = kind(*arguments, Pen(record, name), running).jobs()
    with ThreadPoolExecutor(len(jobs)) as threads:
        started = [threads.submit(job) for job in jobs]
        stop.wait()
        running.deadline = time.time() + SETTLE_S
    for job in started:
        job.result()
