"""What looks back have read, kept in a folder so that a restart does not repeat them (rule E3).

This is a cache. A memo that is missing or damaged only means that its slots are downloaded again.
"""

import logging
import os
import re
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path
from threading import Lock
from typing import NamedTuple

from .hashing import digest

MOST_BYTES = 1_100_000_000
# What a file takes beyond its bytes, at the most.
BLOCK_BYTES = 4096
NAME = re.compile(r"([0-9a-f]{64})-([0-9]+)-([0-9]+)")
SIZE, PAYMENT, HASH_BYTES = struct.Struct(">Q"), struct.Struct(">32sQ"), 32


class Memo(NamedTuple):
    """The hash and the expiry of each payment that has a valid copy from slot `first` to before `end`."""

    first: int
    end: int
    payments: list[tuple[bytes, int]]
    # The bytes of all transactions that were read for it.
    size: int


class Memos:
    """Those in `folder`. They are of use only to a reader of the same `origin`: its cluster and signers."""

    def __init__(self, folder: str | os.PathLike[str], origin: bytes, most_bytes: int = MOST_BYTES):
        self._folder, self._origin, self._room = Path(folder), origin, most_bytes
        self._folder.mkdir(parents=True, exist_ok=True)
        # For each scope, the end and the first slot of its memos, rising.
        self._slots = defaultdict[str, list[tuple[int, int]]](list)
        self._by_age, self._lock = deque[tuple[str, int, int, int]](), Lock()
        found = []
        for path in self._folder.iterdir():
            with suppress(FileNotFoundError):
                if name := NAME.fullmatch(path.name):
                    facts = path.stat()
                    found.append(
                        (facts.st_mtime, name[1], int(name[2]), int(name[3]), facts.st_size)
                    )
        for _, scope, first, end, size in sorted(found):
            self._add(scope, first, end, size)

    def find(self, topic: bytes | None, slot: int, unjudged: int) -> Memo | int:
        """A memo that covers `slot`, or else the slot before which none helps.

        None reaches into the slots from `unjudged` on, whose first copies would then pass for repeats.
        """
        scope = self._scope(topic)
        with self._lock:
            slots = self._slots[scope]
            at = bisect_right(slots, slot, key=lambda it: it[0])
            if at == len(slots) or slots[at][0] > unjudged:
                return unjudged
            end, first = slots[at]
        if first > slot:
            return first
        with suppress(OSError):
            stored = (path := self._path(scope, first, end)).read_bytes()
            body = stored[:-HASH_BYTES]
            if stored[-HASH_BYTES:] == digest(path.name.encode(), body):
                payments = list(PAYMENT.iter_unpack(body[SIZE.size :]))
                return Memo(first, end, payments, *SIZE.unpack_from(body))
        return end

    def keep(self, topic: bytes | None, memo: Memo) -> None:
        """The oldest memos make room for it."""
        path = self._path(scope := self._scope(topic), memo.first, memo.end)
        body = b"".join([SIZE.pack(memo.size), *(PAYMENT.pack(*it) for it in memo.payments)])
        try:
            size = path.write_bytes(body + digest(path.name.encode(), body))
        except OSError as error:
            logging.getLogger("tidelog").warning("a look back will be repeated: %s", error)
            with suppress(OSError):
                path.unlink()
        else:
            self._add(scope, memo.first, memo.end, size)

    def _add(self, scope: str, first: int, end: int, size: int) -> None:
        with self._lock:
            at = bisect_left(slots := self._slots[scope], (end, first))
            if slots[at : at + 1] != [(end, first)]:
                slots.insert(at, (end, first))
                self._by_age.append((scope, first, end, size + BLOCK_BYTES))
                self._room -= size + BLOCK_BYTES
            while self._room < 0:
                scope, first, end, size = self._by_age.popleft()
                self._slots[scope].remove((end, first))
                self._room += size
                with suppress(OSError):
                    self._path(scope, first, end).unlink()

    def _scope(self, topic: bytes | None) -> str:
        return digest(b"tidelog/python-memo/", self._origin, topic is None, topic or b"").hex()

    def _path(self, scope: str, first: int, end: int) -> Path:
        return self._folder / f"{scope}-{first}-{end}"
