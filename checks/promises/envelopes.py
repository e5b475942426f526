"""Envelopes and batches, written afresh from rules X14, F3 and P1 of docs/internals/protocol.md.

The Python package has them too. The judge does not use those, so that it can disagree with them.
`sealing.py` opens the sealed ones first. No client of the check sends a deadline before protocol 5.
"""

from io import BytesIO
from typing import NamedTuple

MAGIC = b"\xfftidekey"
PAYMENT, CANCELLATION, WITH_DEADLINE = 0, 1, 2
LARGEST_TRANSACTION = 1_000_000


class Envelope(NamedTuple):
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes
    cancels: bool = False
    not_after: int | None = None

    def encode(self) -> bytes:
        kind = bytes([CANCELLATION if self.cancels else PAYMENT])
        if self.not_after is not None:
            kind = bytes([WITH_DEADLINE]) + self.not_after.to_bytes(8)
        parts = [MAGIC, kind, len(self.key).to_bytes(2), self.key]
        parts += [bytes([len(self.topics)]), *(bytes([len(it)]) + it for it in self.topics)]
        return b"".join([*parts, self.data])


def decode(transaction: bytes) -> Envelope | None:
    """None for a plain transaction."""
    if not transaction.startswith(MAGIC):
        return None
    read = BytesIO(transaction[len(MAGIC) :]).read

    def number(size: int) -> int:
        return int.from_bytes(read(size))

    kind = number(1)
    not_after = number(8) if kind == WITH_DEADLINE else None
    cancels, key = kind == CANCELLATION, read(number(2))
    topics = tuple(read(number(1)) for _ in range(number(1)))
    if not 1 <= len(key) <= 1024 or len(topics) > 8 or list(topics) != sorted(set(topics)):
        return None
    it = Envelope(key, topics, read(), cancels, not_after)
    if cancels and (topics or it.data):
        return None
    # What was cut short, or is of an unknown kind, does not encode to the same bytes.
    fits = all(1 <= len(topic) <= 64 for topic in topics) and it.encode() == transaction
    return it if fits else None


def transactions(batch: bytes, count: int):
    """Yields the index and the bytes of each, but for the empty indices."""
    start = 3 * count
    for index in range(count):
        size = int.from_bytes(batch[3 * index : 3 * index + 3])
        if 1 <= size <= LARGEST_TRANSACTION and start + size <= len(batch):
            yield index, batch[start : start + size]
        start += size
