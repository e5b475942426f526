"""What one case of power cuts has: its dice, its record, its cluster and its findings."""

import hashlib
import json
import os
import random
import re
import subprocess
from base64 import b64decode
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

from promises import envelopes
from promises.harness import processes
from promises.harness.record import Recorder
from promises.sealing import Opener
from promises.wire import get

PORT, NODES = 22000, range(4)
# Each promise that a case can break: the ids of its rows, and its words.
SAVED = "G1 C1: what is saved is at its position"
READABLE = "G1 C1: the log can be read"
ONE_LOG = "G2 C2: there is one log"
ACCEPTED = "G6: what is accepted survives"
REFUSED = "G7: a refusal is final"
HEALS = "G10: it goes on with no operator"
NOT_ACCUSED = "G12: nobody is accused"
ONCE = "P1: a key counts once"
FINISHES = "P2: what is pending is finished"
FINAL = "P3: an answer is final"
DURABLE = "P2 P3: what is sent or answered is durable"
UNHARMED = "N2: a power cut is no damage"
QUIET = "N2: no panic and no error is logged"
FSCK = "N11: fsck passes"
STAYS_DONE = "N14: a step of the founding stays done"
VERIFIES = "N18: every receipt verifies"
STARTS = "N24: a gateway starts with no operator"
HANDS_OVER = "N48: an approved charter takes effect"

# An entry of the log. If it counts as a payment, it has a `key`.
Entry = namedtuple("Entry", "id key")


class Stuck(Exception):
    """A promise is broken, and the case cannot go on."""


def until(holds, seconds, pause=0.01) -> bool:
    return processes.until(holds, seconds, pause) is not None


def status(node: int) -> dict:
    return get(PORT + node, "/v1/status", timeout=2) or {}


def entry_id(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def payments(log: dict) -> dict[str, list]:
    """For each key, the positions at which it counts."""
    found = defaultdict(list)
    for position, entry in sorted(log.items()):
        found[entry.key].append(position)
    return found


class Rig:
    def __init__(self, tidelog: Path, folder: Path, seed: str):
        self.tidelog, self.folder, self.seed = tidelog, folder, f"{seed}/{folder.name}"
        self.dice, self.recorder = random.Random(self.seed), Recorder(folder)
        self.note, self.now = self.recorder.note, self.recorder.now
        self.counts, self.broken, self.mishaps = Counter(), {}, []
        self.cluster, self.machines = folder / "cluster/cluster.toml", []
        os.environ["XDG_STATE_HOME"] = str(folder / "state")
        self.env = dict(os.environ)
        # How far it has come, for the verdict of a case that runs out of time.
        self.stage = "before it had judged the log"

    def skip_all_syncs(self):
        """For the programs that start from now on."""
        library = self.folder / "no_sync.so"
        processes.run(
            "cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("no_sync.c")
        )
        self.env["LD_PRELOAD"] = str(library)

    def breaks(self, promise: str, example: str):
        self.note("broken", promise=promise, example=example)
        self.broken.setdefault(promise, []).append(example)

    def run(self, *words, timeout=90, **options):
        words = [str(it) for it in (self.tidelog, *words)]
        try:
            return subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "", f"no end in {timeout} s")

    def found(self, *flags):
        """Makes the cluster's files, with a quota that the least budget for chunks can hold."""
        flags = "--dir", self.cluster.parent, "--base-port", PORT, *flags
        processes.run(self.tidelog, "dev", "--no-run", *flags)
        text = self.cluster.read_text()
        self.cluster.write_text(re.sub(r"unordered_bytes = \d+", "unordered_bytes = 4000000", text))

    def config(self, node: int) -> Path:
        return self.cluster.parent / f"node-{node}/node.toml"

    def read(self, node: int, first=0, limit=10**9) -> dict[tuple[int, int], Entry]:
        """The verified log with every copy, by position."""
        words = [
            "timeout",
            "60",
            self.tidelog,
            "read",
            "--cluster",
            self.cluster,
            "--via",
            str(node),
        ]
        words += ["--current", "--copies", "--json", "--from", str(first), "--limit", str(limit)]
        opener = Opener(self.cluster)
        for _ in range(3):
            log, reader = (
                {},
                subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE),
            )
            for entry in (json.loads(line) for line in reader.stdout if line.endswith(b"\n")):
                data, kind, key = b64decode(entry["data"]), entry.get("kind"), None
                if isinstance(kind, dict):
                    envelope = envelopes.decode(opener.open(kind["counted"], data)[0])
                    key = envelope and envelope.key.decode()
                log[entry["slot"], entry["index"]] = Entry(entry_id(data), key)
            if reader.wait() == 0 or log:
                break
        self.note("read", node=node, first=first, entries=len(log))
        if reader.returncode:
            said = reader.stderr.read()[-300:]
            self.breaks(READABLE, f"at {node}, after {max(log, default=None)}: {said}")
        return log

    def verify(self, receipts: list[dict]):
        lines = "\n".join(map(json.dumps, receipts))
        done = self.run("verify", "--cluster", self.cluster, "-", input=lines)
        self.counts["receipts verified"] += len(receipts)
        if receipts and done.returncode:
            self.breaks(VERIFIES, done.stderr[-300:])
