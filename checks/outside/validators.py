"""Validators on this machine, and the things that can be done to them.

This needs network and mount namespaces of its own, which `run` provides. Each validator's folder
is a tmpfs that can really fill up. Each pair talks over an address of its own, and taking that
away loses their packets in silence.
"""

import json
import random
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from founding import CLIENT_PORT, found, peer_port, quietly
from record import Pen

DISK_BYTES = 1 << 30


class Validators:
    def __init__(self, programs: Path, folder: Path, n: int, logs: Path, pen: Pen):
        self.programs, self.folder, self.n, self.logs, self.pen = programs, folder, n, logs, pen
        self.processes: dict[int, subprocess.Popen] = {}
        self.liars: set[int] = set()
        self.cut_pairs: set[tuple[int, int]] = set()
        self.flipped: set[int] = set()
        # The hard limit on open files of those that start from now on.
        self.descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]

        quietly("ip", "link", "set", "lo", "up")
        found(programs / "tidelog", folder, n, ["localhost"])
        for node in range(n):
            genesis = self.data(node).rename(folder / f"genesis-{node}")
            self.data(node).mkdir()
            quietly("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", self.data(node))
            shutil.copytree(genesis, self.data(node), dirs_exist_ok=True)
            with open(self.config(node), "a") as config:
                print("\n[dial]", file=config)
                for peer in range(node + 1, n):
                    quietly("ip", "address", "add", _address(node, peer), "dev", "lo")
                    print(f'{peer} = "{_address(node, peer)}:{peer_port(n, peer)}"', file=config)
        threading.Thread(target=self._measure, daemon=True).start()

    def config(self, node: int) -> Path:
        return self.folder / f"node-{node}/node.toml"

    def data(self, node: int) -> Path:
        return self.folder / f"node-{node}/data"

    def start(self, *nodes: int):
        for node in nodes:
            command = [self.programs / "tidelog", "node"]
            if node in self.liars:
                seed = str(random.getrandbits(32))
                command = [self.programs / "tidelog-lab", "misbehave", "--seed", seed]
            command = ["prlimit", f"--nofile={self.descriptors}", *command]
            command += ["--config", self.config(node)]
            with open(self.logs / f"validator-{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
                )

    def _measure(self):
        """Notes what each validator holds, without asking it."""
        while True:
            time.sleep(0.5)
            for node, process in list(self.processes.items()):
                # The process or a file may go at any moment.
                with suppress(OSError):
                    pages = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
                    chunks = sum(it.stat().st_size for it in (self.data(node) / "chunks").iterdir())
                    memory = pages * resource.getpagesize()
                    self.pen.note("held", node=node, memory=memory, chunks=chunks)

    def signal(self, which: signal.Signals, *nodes: int):
        for node in nodes:
            self.processes[node].send_signal(which)

    def kill(self, *nodes: int):
        for node in nodes:
            if (code := self.processes[node].poll()) is not None:
                self.pen.note("failed", node=node, why=f"it ended by itself, with {code}")
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def fsck(self):
        """Stops the validators for good. A disk whose bits were not flipped must be whole."""
        self.kill(*self.processes)
        for node in set(range(self.n)) - self.liars - self.flipped:
            command = [self.programs / "tidelog", "fsck", "--config", self.config(node)]
            if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
                self.pen.note("failed", node=node, why=f"fsck says: {done.stdout}{done.stderr}")

    def await_port(self, node: int):
        """Returns as soon as the client port listens, just before the stores are opened."""
        while self.processes[node].poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", CLIENT_PORT + node)) == 0:
                    return

    def ration_descriptors(self, node: int, spare: int | None):
        """Lets a running validator open about so many more files, or with `None` all it likes."""
        pid = self.processes[node].pid
        with suppress(ProcessLookupError, FileNotFoundError):
            _, most = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            used = len(list(Path(f"/proc/{pid}/fd").iterdir()))
            limit = most if spare is None else used + spare if spare else 0
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, most))

    @contextmanager
    def unreadable(self, node: int, name: str):
        """A file of a stopped validator fails to open meanwhile, though not for being absent."""
        path, kept = self.data(node) / name, self.data(node) / "unreadable"
        path.rename(kept)
        path.symlink_to(path.name)
        yield
        # If the validator has deleted or replaced the file, that stands.
        kept.rename(path) if path.is_symlink() else kept.unlink()

    def cut_off(self, *nodes: int):
        """Parts these from all others."""
        for node in nodes:
            for other in set(range(self.n)) - set(nodes):
                self.cut_pairs.add((node, other))
                quietly("ip", "address", "delete", _address(node, other) + "/32", "dev", "lo")

    def heal(self):
        while self.cut_pairs:
            quietly("ip", "address", "add", _address(*self.cut_pairs.pop()), "dev", "lo")

    def throttle(self, node: int, mbps: int):
        """All that a validator and its peers send each other shares one thin link."""
        quietly(*"tc qdisc add dev lo root handle 1: htb".split())
        quietly(*f"tc class add dev lo parent 1: classid 1:1 htb rate {mbps}mbit".split())
        for other in set(range(self.n)) - {node}:
            match = f"u32 match ip dst {_address(node, other)} flowid 1:1"
            quietly(*f"tc filter add dev lo parent 1: protocol ip {match}".split())

    def unthrottle(self):
        quietly(*"tc qdisc delete dev lo root".split())

    def fill_disk(self, node: int):
        used = shutil.disk_usage(self.data(node)).used
        self._resize(node, used + (1 << 20))

    def free_disk(self, node: int):
        self._resize(node, DISK_BYTES)

    def _resize(self, node: int, size: int):
        quietly("mount", "-o", f"remount,size={size}", "disk", self.data(node))

    def back_up(self, node: int):
        """Copies the disk of a validator that is stopped or paused."""
        shutil.rmtree(self.folder / f"backup-{node}", ignore_errors=True)
        shutil.copytree(self.data(node), self.folder / f"backup-{node}")

    def wipe(self, node: int):
        self.pen.note("forgot", node=node)
        self.flipped.discard(node)
        for entry in self.data(node).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def roll_back(self, node: int):
        """Passes a backup off as a folder that was only moved, so that only peers can expose it."""
        self._put_back(node)
        command = [self.programs / "tidelog", "node", "--config", self.config(node), "--moved"]
        subprocess.run(command, capture_output=True, check=False)

    def _put_back(self, node: int):
        flipped = self.flipped & {node}
        self.wipe(node)
        self.flipped |= flipped
        shutil.copytree(self.folder / f"backup-{node}", self.data(node), dirs_exist_ok=True)

    def restore(self, node: int):
        """Puts a backup in place as docs/operations.md says."""
        self._put_back(node)
        (self.data(node) / "safety/journal").unlink()

    def lose(self, node: int, pattern: str):
        """Deletes one folder or file of a validator that is stopped."""
        self.pen.note("forgot", node=node)
        path = random.choice(sorted(self.data(node).glob(pattern)))
        shutil.rmtree(path) if path.is_dir() else path.unlink()

    def corrupt(self, node: int):
        """Flips a bit in about every other file of a validator that is stopped."""
        self.pen.note("forgot", node=node)
        self.flipped.add(node)
        for path in self.data(node).rglob("*"):
            if path.is_file() and path.stat().st_size and random.random() < 0.5:
                contents = bytearray(path.read_bytes())
                contents[random.randrange(len(contents))] ^= 1 << random.randrange(8)
                path.write_bytes(contents)

    def lie(self, node: int, lies: list):
        """Replaces all that a validator does wrong."""
        if node not in self.liars:
            self.pen.note("liar", node=node)
            self.liars.add(node)
            self.kill(node)
            self.start(node)
        orders = json.dumps({"lies": lies, "accomplices": [*self.liars], "is_disk_full": False})
        print(orders, file=self.processes[node].stdin, flush=True)

    def told(self, node: int) -> Counter:
        """How often a liar says that it has told each lie."""
        lines = (self.logs / f"validator-{node}.log").read_text(errors="replace").splitlines()
        counts = (line for line in lines if line.startswith("{") and line.endswith("}"))
        return sum((Counter(json.loads(line)) for line in counts), Counter())


def _address(one: int, other: int) -> str:
    return f"10.0.{min(one, other)}.{max(one, other)}"
