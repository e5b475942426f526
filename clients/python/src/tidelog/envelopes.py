"""The transactions of a signed batch (rule X14), and the payments that they are where it counts."""

from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from typing import Literal, NamedTuple

from .times import LAST_MILLIS, SlotTime

MAGIC = b"\xfftidekey"
PAYMENT, CANCELLATION, DUE, SEALED, SEALED_CANCELLATION, SEALED_DUE = (bytes([i]) for i in range(6))
MAX_KEY_BYTES, MAX_TOPICS, MAX_TOPIC_BYTES = 1024, 8, 64
DEADLINE_BYTES = 8


class Envelope(NamedTuple):
    """What uses up a key of its batch's account. A cancellation pays nothing.

    A payment may have to count by the time `not_after`, in milliseconds (rule T7). Of one that is
    still `sealed`, only that and the topics can be read. One that was opened has its `disclosure`.
    """

    is_cancellation: bool
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes
    not_after: int | None = None
    # The whole transaction, and how much of it is in the clear.
    sealed: bytes = b""
    clear_bytes: int = 0
    disclosure: bytes | None = None

    @classmethod
    def parse(cls, transaction: bytes) -> "Envelope | None":
        """The envelope that `transaction` is, or None if it is anything else."""
        at, not_after = len(MAGIC) + 1, None
        if not transaction.startswith(MAGIC):
            return None
        if (kind := transaction[len(MAGIC) : at]) in (DUE, SEALED_DUE):
            not_after, at = (
                int.from_bytes(transaction[at : at + DEADLINE_BYTES]),
                at + DEADLINE_BYTES,
            )
        parts, sealed, clear_bytes = None, b"", 0
        if kind in (PAYMENT, CANCELLATION, DUE):
            parts = key_topics_and_data(transaction, at)
        elif clear := _topics_and_rest(transaction, at):
            is_known = kind in (SEALED, SEALED_CANCELLATION, SEALED_DUE)
            parts = (b"", clear[0], b"") if is_known else None
            sealed, clear_bytes = transaction, len(transaction) - len(clear[1])
        is_cancellation = kind in (CANCELLATION, SEALED_CANCELLATION)
        if parts is None or (is_cancellation and any(parts[1:])) or (not_after or 0) > LAST_MILLIS:
            return None
        return cls(is_cancellation, *parts, not_after, sealed, clear_bytes)

    @classmethod
    def in_slot(cls, time: SlotTime, transaction: bytes) -> "Envelope | None":
        """The same in a slot of that time. Before protocol 5, the later kinds were plain bytes."""
        is_early_kind = transaction.startswith((MAGIC + PAYMENT, MAGIC + CANCELLATION))
        return cls.parse(transaction) if is_early_kind or time.is_exact else None

    def is_expired(self, time: SlotTime) -> bool:
        """Whether a slot of that time comes after its deadline, so that it pays nothing there."""
        return self.not_after is not None and time.millis > self.not_after


@dataclass(frozen=True, slots=True)
class SignedPayment:
    """A payment that counts, from the `payer` of that name.

    A payer may have several accounts, and uses each `key` once in each. So it is the `account` and
    the `key` that identify a payment. `not_after` is its deadline, if it had one. If it is sealed in the
    log, its `disclosure` opens it for anybody.
    """

    payer: str
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes
    account: int = field(kw_only=True)
    not_after: datetime | None = field(default=None, kw_only=True)
    disclosure: bytes | None = field(default=None, kw_only=True, compare=False, repr=False)


@dataclass(frozen=True, slots=True)
class Unreadable:
    """A sealed payment that was not opened. Do not book it.

    It is "foreign" if it is between other parties, and "broken" if its payer has not sealed it as the
    rules say. Only a `Client` and a statement know its sealed `transaction`.
    """

    slot: int
    index: int
    time: datetime | None
    payer: str
    account: int
    topics: tuple[bytes, ...]
    reason: str
    transaction: bytes = field(default=b"", repr=False)


@dataclass(frozen=True, slots=True)
class Cancellation:
    """A `key` that has been used up in an `account` of the `payer`, and has paid nothing."""

    payer: str
    account: int
    key: bytes
    reason: Literal["late", "cancellation"]


def key_topics_and_data(
    transaction: bytes, start: int
) -> tuple[bytes, tuple[bytes, ...], bytes] | None:
    """What an unsealed envelope has from the length of its key on, if that is well formed."""
    end = start + 2 + int.from_bytes(transaction[start : start + 2])
    key, rest = transaction[start + 2 : end], _topics_and_rest(transaction, end)
    return (key, *rest) if rest and 1 <= len(key) <= MAX_KEY_BYTES else None


def _topics_and_rest(transaction: bytes, start: int) -> tuple[tuple[bytes, ...], bytes] | None:
    at, topics = start + 1, []
    try:
        for _ in range(transaction[start]):
            first, at = at + 1, at + 1 + transaction[at]
            topics.append(transaction[first:at])
    except IndexError:
        return None
    fits = (
        at <= len(transaction)
        and len(topics) <= MAX_TOPICS
        and all(1 <= len(it) <= MAX_TOPIC_BYTES for it in topics)
        and all(one < other for one, other in pairwise(topics))
    )
    return (tuple(topics), transaction[at:]) if fits else None
