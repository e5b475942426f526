"""Memos: files that each list the valid copies in some slots, as a look back has found them.

Any submitter can make a look back 32,768 slots long, which may be longer than a reader's process lives. So it
leaves memos as it goes, and reads no slot that one covers. A memo that is missing or damaged only makes its
slots be read again, so nothing here is synced.

A file is named SUBJECT-FIRST-END. It has a digest of its name and the rest, and then each copy.
"""

import re
import struct
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from .unsigned import LONGEST_LIFETIME, ValidCopy

# How much reading a sudden end of the process can undo.
MEMO_SECONDS = 1
COPY = struct.Struct(">QQ32s")
DIGEST_BYTES = 32

# The valid copies from the first slot up to before the second, a page at a time, each with the slot after it.
ReadCopies = Callable[[int, int], Iterator[tuple[list[ValidCopy], int]]]


class Memos:
    """Those in `folder` about one `topic` of the log of `cluster`, or about all of it."""

    def __init__(self, folder: Path, cluster: bytes, topic: bytes | None):
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._subject = sha256(cluster + (b"" if topic is None else b"/" + topic)).hexdigest()

    def look_back(self, read: ReadCopies, first: int, end: int) -> Iterator[ValidCopy]:
        """The valid copies from slot `first` up to before `end`."""
        memos = self._list_near(end)
        while first < end:
            memo = next((it for it in memos if first in it), None)
            if memo is None:
                until = min([end, *(it.start for it in memos if it.start > first)])
                yield from self._read(read, first, until)
                first = until
                continue
            memos.remove(memo)
            if (copies := self._load(memo)) is not None:
                yield from (it for it in copies if first <= it.slot < end)
                first = memo.stop

    def _read(self, read: ReadCopies, first: int, until: int) -> Iterator[ValidCopy]:
        unsaved: list[ValidCopy] = []
        reached, since = first, time.monotonic()
        try:
            for copies, after in read(first, until):
                unsaved += copies
                reached = after
                if time.monotonic() >= since + MEMO_SECONDS:
                    self._save(range(first, reached), unsaved)
                    first, unsaved, since = reached, [], time.monotonic()
                yield from copies
        finally:
            self._save(range(first, reached), unsaved)

    def _list_near(self, slot: int) -> list[range]:
        """The slots of each memo. Those over a lifetime away from `slot` are deleted instead."""
        near = []
        for path in self._folder.glob(f"{self._subject}-*"):
            if not (name := re.fullmatch(r"\w+-(\d+)-(\d+)", path.name)):
                continue
            memo = range(int(name[1]), int(name[2]))
            if memo.start - LONGEST_LIFETIME <= slot <= memo.stop + LONGEST_LIFETIME:
                near.append(memo)
            else:
                with suppress(OSError):
                    path.unlink()
        return near

    def _load(self, slots: range) -> Iterator[ValidCopy] | None:
        path = self._path(slots)
        with suppress(OSError):
            content = path.read_bytes()
            digest, body = content[:DIGEST_BYTES], content[DIGEST_BYTES:]
            if digest == _digest(path, body):
                return map(ValidCopy._make, COPY.iter_unpack(body))
            path.unlink()
        return None

    def _save(self, slots: range, copies: list[ValidCopy]) -> None:
        if not slots:
            return
        path = self._path(slots)
        # An interrupt can come between noting a page's copies and noting its end.
        body = b"".join(COPY.pack(*it) for it in copies if it.slot in slots)
        try:
            path.write_bytes(_digest(path, body) + body)
        except OSError as error:
            warnings.warn(f"cannot keep the progress of a look back: {error}", stacklevel=1)

    def _path(self, slots: range) -> Path:
        return self._folder / f"{self._subject}-{slots.start}-{slots.stop}"


def _digest(path: Path, body: bytes) -> bytes:
    return sha256(sha256(path.name.encode()).digest() + body).digest()
