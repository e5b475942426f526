"""Machines whose power can be cut: a process each, on a disk of its own (disk/main.rs)."""

import json
import queue
import re
import shutil
import signal
import subprocess
import threading

from promises import REPOSITORY
from promises.harness.world import SMALL
from promises.power.rig import FSCK, NODES, PORT, UNHARMED, until
from promises.wire import call

DISK_PROGRAM = REPOSITORY / "target/power-disk"
# What a power cut may keep of the unsynced changes. A kill keeps "all".
LOSSES = ["none", "prefix", "some"]
STARTS_WITHIN = 30
# Cuts are counted by where they fall, so that one can see what a run has reached.
PLACES = {
    "archive/log": "archive/log",
    "archive/spilled": "archive/spilled",
    "a manifest or note": "draft|manifest",
    **{f"a gateway's {it}": f"/folder/{it}" for it in ("journal", "links", "keys", "batches")},
}
LIST_OF_LOSSES = "/data/losses/list"
CONFIG = """\
cluster = "../cluster.toml"
key = "node.key"
data = "{data}"
vote_only = {vote_only}
witness.folder = "{witness}"
[listen]
peers = "127.0.0.1:{peer_port}"
clients = "127.0.0.1:{port}"
[archive]
keep = "{keep}"
"""


class Machine:
    def __init__(self, rig, name, has_disk=True):
        self.rig, self.name, self.process = rig, name, None
        self.root, self.log = rig.folder / name, rig.folder / f"{name}.log"
        # The change at which its disk hangs, once it has come to the one that was aimed at.
        self.hangs_at = None
        rig.machines.append(self)
        if has_disk:
            self.root.mkdir()
            self.answers, self.telling, pipe = queue.Queue(), threading.Lock(), subprocess.PIPE
            self.disk = subprocess.Popen(
                [DISK_PROGRAM, self.root], stdin=pipe, stdout=pipe, text=True
            )
            threading.Thread(target=self._listen, daemon=True).start()
            self.tell("flush")

    def _listen(self):
        for line in self.disk.stdout:
            if line.startswith("!"):
                self.hangs_at = line[1:].strip()
            else:
                self.answers.put(line)
        self.answers.put(None)

    def tell(self, *words) -> str:
        """Gives its disk a command."""
        with self.telling:
            print(*words, file=self.disk.stdin, flush=True)
            answer = self.answers.get(timeout=60)
        assert answer is not None, "the disk's process has ended"
        return answer

    def aim(self, count: int, words=""):
        """Its disk will hang at that change, counting only those whose description has `words`."""
        self.tell("arm", count, words)

    def disarm(self):
        self.tell("disarm")

    def spawn(self, *words):
        with open(self.log, "a") as log:
            print(f"=== start at {self.rig.now():.3f}", file=log, flush=True)
            pipes = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            words = map(str, (self.rig.tidelog, *words))
            self.process = subprocess.Popen(words, env=self.rig.env, **pipes)

    def has_ended(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def last_words(self) -> str:
        since_start = self.log.read_text(errors="replace").rpartition("=== start")[2]
        return " ".join(since_start.partition("\n")[2].split())[-400:]

    def kill(self, how=signal.SIGKILL):
        if self.process:
            self.process.send_signal(how)

    def cut(self, loss: str) -> str | None:
        """Returns the change that the disk was making, if it was aimed at."""
        self.kill()
        self.tell("off")
        if self.process:
            self.process.wait()
        at_stake = int(self.tell("on", loss, self.rig.dice.getrandbits(60)))
        self.process, where, self.hangs_at = None, self.hangs_at, None
        self.rig.note("cut", machine=self.name, loss=loss, where=where, at_stake=at_stake)
        counts = self.rig.counts
        counts["kills" if loss == "all" else "power cuts"] += 1
        counts["power cuts with unsynced changes"] += at_stake > 0
        for name, pattern in PLACES.items():
            counts[f"cuts in {name}"] += bool(re.search(pattern, where or ""))
        return where


def start_steady_cluster(rig, *flags):
    """Four validators that never lose power."""
    rig.found(*flags)
    for node in NODES:
        Machine(rig, f"v{node}", has_disk=False).spawn("node", "--config", rig.config(node))
    assert until(lambda: all(call(PORT + node, "/readyz")[0] == 200 for node in NODES), 60)


class Validator(Machine):
    """0 keeps all, 1 thins, 2 archives whole batches and at times only votes, and 3 only votes."""

    def __init__(self, rig, node):
        super().__init__(rig, f"v{node}")
        self.node, self.vote_only, self.was_wiped = node, node == 3, False
        # Whether it has a reason to restore its chunks: a new disk, or new keys.
        self.may_restore = False
        self.config = rig.config(node)
        shutil.copytree(self.config.parent / "data", self.root / "data")
        # The witness loses its power too, and a disk whose syncs are lies fools it as well.
        (self.root / "witness").mkdir()
        self.tell("flush")
        self.tell("watch", LIST_OF_LOSSES)

    def start(self):
        text = CONFIG.format(
            data=self.root / "data",
            witness=self.root / "witness",
            vote_only=json.dumps(self.vote_only),
            port=PORT + self.node,
            peer_port=PORT + 4 + self.node,
            keep="whole" if self.node == 2 else "thin",
        )
        self.config.write_text(text + SMALL * (self.node > 0))
        self.spawn("node", "--config", self.config)

    def cut(self, loss):
        where = super().cut(loss)
        if not self.may_restore:
            self._check_lists_of_losses()
        return where

    def _check_lists_of_losses(self):
        """No list that it has written since the last cut may name a loss, nor the one that is left.

        So even a search that finds nothing is noticed, since the list calls for it while it lasts.
        """
        path = self.root / LIST_OF_LOSSES.lstrip("/")
        lists = [bytes.fromhex(it) for it in self.tell("versions").split()]
        for file in [*lists, path.read_bytes() if path.exists() else b""]:
            self.rig.counts["lists of losses read"] += 1
            if not _lists_nothing(file):
                self.rig.breaks(UNHARMED, f"{self.name} lists a loss: {file.hex()}")

    def fsck(self, is_settled: bool):
        done = self.rig.run("fsck", "--config", self.config)
        self.rig.counts["runs of fsck"] += 1
        self.rig.note(
            "fsck", machine=self.name, code=done.returncode, said=done.stdout + done.stderr
        )
        faults = re.findall(r"(?m)^[A-Z]{4,}.*", done.stdout)
        # A fast-forward leaves a gap among the blocks, and a new disk lacks much, for a while.
        is_gap = faults and all("block" in it and "file" not in it for it in faults)
        if done.returncode and (is_settled or not (self.may_restore or is_gap)):
            said = faults or done.stderr[-300:]
            self.rig.breaks(FSCK, f"{self.name} at {self.rig.now():.1f} s: {said}")


def _lists_nothing(file: bytes) -> bool:
    """The file has `Lost` of crates/store/src/losses.rs twice, each after a frame's header.

    Its six fields of losses must be empty. After them come the log's length, and a restoration that
    must be none. The rest are the bounds of the legacy slots, which are no loss.
    """
    file_header, frame_header = 40, 24
    size = int.from_bytes(file[file_header:][:4], "little")
    first = file[file_header + frame_header :][:size]
    second = file[file_header + 2 * frame_header + size :]
    return first == second and bool(re.match(rb"\x00{6}[\x80-\xff]*[\x00-\x7f]\x00\x00", first))


class Gateway(Machine):
    """It pays from the account of its number."""

    def __init__(self, rig, number, node):
        super().__init__(rig, f"g{number}")
        self.port, self.node, self.folder = PORT + 10 + number, node, self.root / "folder"
        self.key, self.flags = rig.cluster.parent / f"payer-{number}/payer.key", ()

    def start(self, *flags):
        """With no flags, it has those of its last start."""
        self.flags = flags or self.flags
        words = ["--cluster", self.rig.cluster, "--node", self.node, "--dir", self.folder]
        words += ["--listen", f"127.0.0.1:{self.port}", "--payer-key", self.key]
        self.spawn("gateway", *words, *self.flags)

    def serves(self) -> bool:
        """Waits until it does, or its disk hangs."""

        def has_got_somewhere():
            return (
                self.hangs_at or self.has_ended() or call(self.port, "/livez", timeout=1)[0] == 200
            )

        return until(has_got_somewhere, STARTS_WITHIN, 0.005) and not self.has_ended()

    def segments(self) -> tuple[int, int]:
        """The numbers of its first and last segment of settled keys."""
        names = self.tell("list", "folder/links").split()
        numbers = [int(it) for it in names if it.isdigit()] or [0]
        return min(numbers), max(numbers)
