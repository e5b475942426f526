"""Envelopes (rule E1), their validity (rule E2), and which copy counts (rule E3)."""

import struct
from collections.abc import Iterable
from dataclasses import dataclass, field
from hashlib import sha256
from heapq import heappop, heappush
from typing import Literal, NamedTuple

from .batch import check_size
from .envelopes import MAX_KEY_BYTES, MAX_TOPIC_BYTES, MAX_TOPICS, fits, key_topics_and_data
from .untrusted import Json

MAGIC = b"\xfftidepay"
# The magic, the expiry, the lifetime, and the length of the key.
START = struct.Struct(">8sQHH")
LONGEST_LIFETIME = 32_768


@dataclass(frozen=True, slots=True)
class Payment:
    """A transaction that counts once, however often its `envelope` is sent, and only up to slot `expiry`.

    What makes two copies one payment is all of their bytes, and not the key. So store the envelope
    before sending it, and after a crash `parse` that, instead of making a new one.
    """

    key: bytes
    topics: tuple[bytes, ...]
    data: bytes
    expiry: int
    lifetime: int
    envelope: bytes = field(repr=False)
    # Anybody can have made it.
    payer: None = field(default=None, init=False, repr=False)

    @classmethod
    def after(
        cls,
        head: int,
        key: str | bytes,
        data: bytes,
        *,
        topics: Iterable[str | bytes] = (),
        lifetime: int = LONGEST_LIFETIME,
    ) -> "Payment":
        """A payment that is valid in the `lifetime` slots after `head`. Text is taken as UTF-8."""
        key, names = as_bytes(key), tuple(sorted(set(map(as_bytes, as_topics(topics)))))
        if not 1 <= lifetime <= LONGEST_LIFETIME:
            raise ValueError(f"a lifetime is 1 to {LONGEST_LIFETIME:,} slots, not {lifetime:,}")
        if not fits(key, names):
            raise ValueError(
                f"a payment has a key of 1 to {MAX_KEY_BYTES:,} bytes, "
                f"and up to {MAX_TOPICS} topics of 1 to {MAX_TOPIC_BYTES} bytes"
            )
        start, listed = (
            START.pack(MAGIC, head + lifetime, lifetime, len(key)),
            [bytes([len(it)]) + it for it in names],
        )
        envelope = b"".join([start, key, bytes([len(names)]), *listed, data])
        check_size(envelope)
        return cls(key, names, data, head + lifetime, lifetime, envelope)

    @classmethod
    def parse(cls, transaction: bytes) -> "Payment | None":
        """The payment that `transaction` is, or None if it is plain."""
        if not transaction.startswith(MAGIC):
            return None
        if (parts := key_topics_and_data(transaction, START.size - 2)) is None:
            return None
        _, expiry, lifetime, _ = START.unpack_from(transaction)
        return cls(*parts, expiry, lifetime, transaction)

    @property
    def first_topic(self) -> bytes:
        """The first topic under which a batch lists it (rule E5)."""
        return self.topics[0] if self.topics else b""

    @property
    def valid_slots(self) -> range:
        """The slots in which a copy is valid."""
        if self.lifetime > LONGEST_LIFETIME:
            return range(0)
        return range(max(0, self.expiry - self.lifetime + 1), self.expiry + 1)


@dataclass(frozen=True)
class Status:
    """What has become of a payment. Only a saved one has a position and a receipt."""

    state: Literal["pending", "saved", "expired"]
    slot: int | None = None
    index: int | None = None
    receipt: Json | None = field(default=None, repr=False)


class ValidCopy(NamedTuple):
    """All that counting needs to know of a copy in one of its valid slots."""

    slot: int
    expiry: int
    id: bytes

    @classmethod
    def of(cls, slot: int, payment: Payment) -> "ValidCopy | None":
        """None if `payment` is not valid in `slot`."""
        if slot not in payment.valid_slots:
            return None
        return cls(slot, payment.expiry, sha256(payment.envelope).digest())


class Deduplicator:
    """Says which copies count, if it is shown all that came before in their `valid_slots`."""

    def __init__(self) -> None:
        self._seen: dict[int, set[bytes]] = {}
        self._expiries: list[int] = []
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def remember(self, copy: ValidCopy) -> bool:
        """Remembers the payment of `copy`, and says whether it is new."""
        if (seen := self._seen.get(copy.expiry)) is None:
            seen = self._seen[copy.expiry] = set()
            heappush(self._expiries, copy.expiry)
        before = len(seen)
        seen.add(copy.id)
        self._count += len(seen) - before
        return len(seen) > before

    def take(self, copy: ValidCopy) -> bool:
        """Forgets the payment of `copy`, and says whether it was remembered."""
        if copy.id not in (seen := self._seen.get(copy.expiry, set())):
            return False
        seen.remove(copy.id)
        self._count -= 1
        return True

    def forget_before(self, slot: int) -> None:
        """Drops the payments that are no longer valid at `slot`."""
        while self._expiries and self._expiries[0] < slot:
            self._count -= len(self._seen.pop(heappop(self._expiries)))


def as_bytes(name: str | bytes) -> bytes:
    return name.encode() if isinstance(name, str) else name


def as_topics(topics: Iterable[str | bytes]) -> Iterable[str | bytes]:
    # One string would pass for a list of its letters.
    if isinstance(topics, str | bytes):
        raise TypeError(f"topics are a list: write topics=[{topics!r}]")
    return topics
