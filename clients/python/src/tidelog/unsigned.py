"""The unsigned payments of early releases: their form (rule E1), validity (E2) and copies (E3)."""

import struct
from dataclasses import dataclass, field
from hashlib import sha256
from heapq import heappop, heappush
from typing import NamedTuple

from .envelopes import key_topics_and_data

MAGIC = b"\xfftidepay"
# The magic, the expiry, the lifetime, and the length of the key.
START = struct.Struct(">8sQHH")
LONGEST_LIFETIME = 32_768


@dataclass(frozen=True, slots=True)
class UnsignedPayment:
    """A payment that counts at its first valid copy, up to slot `expiry`. It is all of its `envelope`."""

    key: bytes
    topics: tuple[bytes, ...]
    data: bytes
    expiry: int
    lifetime: int
    envelope: bytes = field(repr=False)
    # Anybody can have made it.
    payer: None = field(default=None, init=False, repr=False)

    @classmethod
    def parse(cls, transaction: bytes) -> "UnsignedPayment | None":
        """The payment that `transaction` is, or None if it is plain."""
        if not transaction.startswith(MAGIC):
            return None
        if (parts := key_topics_and_data(transaction, START.size - 2)) is None:
            return None
        _, expiry, lifetime, _ = START.unpack_from(transaction)
        return cls(*parts, expiry, lifetime, transaction)

    @property
    def valid_slots(self) -> range:
        """The slots in which a copy is valid."""
        if self.lifetime > LONGEST_LIFETIME:
            return range(0)
        return range(max(0, self.expiry - self.lifetime + 1), self.expiry + 1)


class ValidCopy(NamedTuple):
    """All that counting needs to know of a copy in one of its valid slots."""

    slot: int
    expiry: int
    id: bytes

    @classmethod
    def of(cls, slot: int, payment: UnsignedPayment) -> "ValidCopy | None":
        """None if `payment` is not valid in `slot`."""
        if slot not in payment.valid_slots:
            return None
        return cls(slot, payment.expiry, sha256(payment.envelope).digest())


class Deduplicator:
    """Says which copies count, if it is shown all that came before in their `valid_slots`."""

    def __init__(self) -> None:
        self._seen: dict[int, set[bytes]] = {}
        self._expiries: list[int] = []

    def remember(self, copy: ValidCopy) -> bool:
        """Remembers the payment of `copy`, and says whether it is new."""
        if (seen := self._seen.get(copy.expiry)) is None:
            seen = self._seen[copy.expiry] = set()
            heappush(self._expiries, copy.expiry)
        before = len(seen)
        seen.add(copy.id)
        return len(seen) > before

    def forget_before(self, slot: int) -> None:
        """Drops the payments that are no longer valid at `slot`."""
        while self._expiries and self._expiries[0] < slot:
            del self._seen[heappop(self._expiries)]
