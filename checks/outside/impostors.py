"""Starts gateways on folders that do not know all that has been paid, and offers them a paid key.

Each must end, and say why. One that pays the key again also breaks P1.
"""

import os
import shutil
import subprocess
import time

import gateways
from expectations import TIMEOUT_S, Expectations
from gateways import COPY, ORIGINAL, SPARE
from payers import Payers
from port import GatewayPort

NO_OUTBOX, OLD = "there is no outbox", "this outbox is old or a copy"


class Impostors:
    def __init__(self, cluster: Expectations):
        self.cluster, self.firms, self.folder = cluster, cluster.firms, cluster.it.folder
        self.payers = Payers(self.folder, SPARE, cluster.pen, None)
        self.ports = {it: GatewayPort(self.folder, it, timeout_s=5) for it in (ORIGINAL, COPY)}
        self.outbox, self.copy = (self.folder / f"gateway-{it}/outbox" for it in (ORIGINAL, COPY))

    def run(self):
        for folder in self.outbox, self.copy:
            shutil.rmtree(folder, ignore_errors=True)
            folder.parent.mkdir(exist_ok=True)
        self.firms.make_outbox(ORIGINAL)
        original = self._start(ORIGINAL)
        paid = self._pay()
        self._meet("a missing folder", NO_OUTBOX, paid)
        self.copy.mkdir(exist_ok=True)
        self._meet("an empty folder", NO_OUTBOX, paid)

        original = self._copy(original)
        paid = self._pay()
        self._meet("a backup", OLD, paid)
        self._meet("a backup that has been found out", OLD, paid)

        # This copy is up to date as it starts. Nobody uses it, while the original goes on paying.
        original = self._copy(original)
        self._meet("a copy beside the original", OLD, None)
        self._pay()
        if original.poll() is not None:
            self.cluster.pen.note("missed", who="the original", why="it ended by itself")
        original.kill()
        original.wait()

    def _start(self, gateway: int) -> subprocess.Popen:
        command = gateways.command(self.folder, self.cluster.n, gateway)
        return self.firms.run(f"gateway-{gateway}", command)

    def _copy(self, original: subprocess.Popen) -> subprocess.Popen:
        original.kill()
        original.wait()
        shutil.rmtree(self.copy)
        shutil.copytree(self.outbox, self.copy)
        return self._start(ORIGINAL)

    def _pay(self) -> str:
        """Pays a new key at the original, and waits until its validator has downloaded that."""
        key, deadline = (
            self.payers.announce(f"spare{os.urandom(8).hex()}-0"),
            time.time() + TIMEOUT_S,
        )
        while not self.payers.post(self.ports[ORIGINAL], key) and time.time() < deadline:
            time.sleep(0.05)
        self.cluster.until(0, "it serves no current read", _is_current)
        return key

    def _meet(self, what: str, must_say: str, paid: str | None):
        log = self.firms.logs / f"gateway-{COPY}.log"
        before = log.stat().st_size if log.exists() else 0
        process, deadline = self._start(COPY), time.time() + TIMEOUT_S
        port, answers = self.ports[COPY], set()
        while process.poll() is None and time.time() < deadline:
            if paid:
                answers |= {self.payers.get(port, paid), self.payers.post(port, paid)} - {None}
                time.sleep(0.01)
            elif port.ask("/livez")[0] == 200:
                self._pay()
        code = process.poll()
        process.kill()
        process.wait()
        says_why = must_say.encode() in log.read_bytes()[before:]
        told = dict(code=code, says_why=says_why, answered=bool(answers))
        self.cluster.pen.note("impostor", who=f"a gateway on {what}", **told)


def _is_current(port) -> bool:
    return port.ask("/v1/log?from=0&limit=1&current=true")[0] == 200
