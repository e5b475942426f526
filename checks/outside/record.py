"""The record: a folder of files with one event a line. Only this passes from clients to judge.

Every event has a `kind`, a time `t` and mostly a `node`. All clients run on one machine, so their
times compare. A transaction is known by its id: the first 8 bytes of its SHA-256, in hex.

    sent, accepted, refused   ids; `insists` if the client will send them until they are saved
    saved                     ids from (slot, index) on; `proven` unless it is the node's word
    read                      asked, first, next, retrieved, current, proven, last, and the
                              fingerprints of the slots that were not empty
    unproven                  why an answer that should have been a proof was none
    status                    the node's own account
    log                       the ids in one slot, read when all is over
    envelope                  the slot, index and bytes of all in it that starts like a payment

Applications add these. Those about a payment have its `gateway` and its `key`.

    paying                    the id of its data, and its topics
    answer                    asked, state, `by` which route, and whether `other` data was sent. If
                              it is saved: position, what its receipt has `proven`, the `body`'s id
    gave_up                   it was sent once, and the gateway does not know it
    forged                    the id of an envelope that no gateway made
    verified                  the position of a receipt that `tidelog verify` passed
    shown                     who, asked, topic, first, next, in_order, the fingerprints of the slots
                              that had entries, and how many slots it `covers` if it is current

Whoever causes the faults adds what the judge must know of them:

    fault                     what begins; only for people
    forgot                    the node's disk was emptied, made old or damaged
    liar                      from now on the node is not honest
    held                      its memory and the size of its folder `chunks`, as the kernel has them
    failed                    why: the node ended by itself, or did not do in time what it must
    gateway                   its number, when it first starts
    failed_over               a gateway saved and showed a payment while validators were away
    missed                    who, why: as `failed`, of a gateway, an exporter or their readers
"""

import json
import threading
import time
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace as Event


def id_of(transaction: bytes) -> str:
    return sha256(transaction).hexdigest()[:16]


def fingerprint(ids: list[str]) -> str:
    """Stands for the contents of a slot."""
    return id_of(" ".join(ids).encode())


def line_of(index: int, data: str, rest: list | None) -> str:
    """Stands for what a reader is told of one entry, in place of an id."""
    return json.dumps([index, data, rest])


class Pen:
    """Writes one file of a record, from any thread."""

    def __init__(self, folder: Path, name: str):
        self._file = open(folder / f"{name}.jsonl", "a", buffering=1)
        self._lock = threading.Lock()

    def note(self, kind: str, **fields):
        with self._lock:
            print(json.dumps({"kind": kind, "t": time.time(), **fields}), file=self._file)


def load(folder: Path) -> list[Event]:
    """All events, by time."""
    lines = (line for file in folder.glob("*.jsonl") for line in file.read_text().splitlines())
    return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.t)
