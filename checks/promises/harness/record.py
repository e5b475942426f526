"""The record of one scenario. It is all that passes from the clients to the judge.

`events` has a JSON object a line, each with a `kind` and a time `t`. `log` has the final log as it
is, whether its batches count or not: a row for each transaction, and a header for each slot.
"""

import json
import pickle
import struct
import threading
import time
from collections import namedtuple
from zlib import crc32

from promises import envelopes

# `whole` and `data` are checksums. A plain transaction has no `key`, and is its own data.
# `size` and `whole` are of the bytes in the log, and the rest of what those hold once opened.
Row = namedtuple("Row", "slot index size whole data name key topics cancels not_after is_sealed")
# By slot: each batch's header, and the marks of those that the validators say count (rule X5).
# By its first slot: each `Block` that has one.
Log = namedtuple("Log", "rows headers marks blocks")
# As in rule T3. Before protocol 5, `checked` is None. All times are milliseconds since 1970.
Block = namedtuple("Block", "number count time checked beat")
MINUTE_MS = 60_000


def body(name, size):
    """All that is ever sent is its own name, over and over."""
    unit = name.encode() + b"|"
    return (unit * (size // len(unit) + 1))[:size]


def row(slot, index, raw, opened=None):
    clear = opened or raw
    key, topics, data, cancels, not_after = envelopes.decode(clear) or (None, (), raw, False, None)
    name = data[:80].partition(b"|")[0].decode("latin-1")
    checksums = crc32(raw), crc32(data)
    return Row(
        slot, index, len(raw), *checksums, name, key, topics, cancels, not_after, clear != raw
    )


def block(it: dict) -> Block:
    """Of a block in JSON."""
    timing = it.get("timing") or {"time": it.get("minute", 0) * MINUTE_MS, "beat": 0}
    agreed = timing["time"], timing.get("checked"), timing["beat"]
    return Block(it["number"], it["slot_count"], *agreed)


def shown(data: int, payer: str | None, key: bytes | None, topics, not_after=None) -> int:
    """The checksum of all that a reader is shown of an entry, given that of its data."""
    if not payer:
        return data
    return crc32(b"\0".join([payer.encode(), key, b"%d" % (not_after or 0), *topics]), data)


def shown_sealed(payer: str, topics) -> int:
    """The same for a sealed payment, of which a node shows no more."""
    return shown(0, payer, b"", topics)


def summary(entries):
    """[slot, count, checksum] for each run of (slot, index, checksum) in one slot."""
    out = []
    for slot, index, checksum in entries:
        if not out or out[-1][0] != slot:
            out.append([slot, 0, 0])
        out[-1][1:] = out[-1][1] + 1, crc32(struct.pack(">II", index, checksum), out[-1][2])
    return out


class Recorder:
    def __init__(self, folder):
        self.folder, self.start, self.lock = folder, time.monotonic(), threading.Lock()
        self.file = open(folder / "events", "w", buffering=1)
        self.note("clock", wall=time.time() - (time.monotonic() - self.start))

    def now(self):
        return round(time.monotonic() - self.start, 4)

    def note(self, kind, **facts):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, "t": self.now(), **facts}) + "\n")

    def keep_log(self, log: Log):
        (self.folder / "log").write_bytes(pickle.dumps(log))


def load(folder):
    events = [json.loads(line) for line in open(folder / "events") if line.endswith("\n")]
    has_log = (folder / "log").exists()
    return events, pickle.loads((folder / "log").read_bytes()) if has_log else Log([], {}, {}, {})
