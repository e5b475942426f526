"""Envelopes and their validity, written afresh from rules E1 and E2 of docs/protocol.md.

The Python package has them too. The judge does not use those, so that it can disagree with them.
"""

from io import BytesIO
from typing import NamedTuple

MAGIC = b"\xfftidepay"
LONGEST = 32_768


class Envelope(NamedTuple):
    expiry: int
    lifetime: int
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes

    def is_valid_in(self, slot: int) -> bool:
        return 0 <= self.expiry - slot < self.lifetime <= LONGEST

    def encode(self) -> bytes:
        parts = [MAGIC, self.expiry.to_bytes(8), self.lifetime.to_bytes(2)]
        parts += [len(self.key).to_bytes(2), self.key, len(self.topics).to_bytes(1)]
        parts += [len(topic).to_bytes(1) + topic for topic in self.topics]
        return b"".join([*parts, self.data])


def decode(transaction: bytes) -> Envelope | None:
    """None for a plain transaction."""
    read = BytesIO(transaction[len(MAGIC) :]).read

    def number(size: int) -> int:
        return int.from_bytes(read(size))

    expiry, lifetime, key = number(8), number(2), read(number(2))
    topics = tuple(read(number(1)) for _ in range(number(1)))
    if not 1 <= len(key) <= 1024 or len(topics) > 8 or list(topics) != sorted(set(topics)):
        return None
    it = Envelope(expiry, lifetime, key, topics, read())
    # What was cut short, or starts otherwise, does not encode to the same bytes.
    fits = all(1 <= len(topic) <= 64 for topic in topics) and it.encode() == transaction
    return it if fits else None
