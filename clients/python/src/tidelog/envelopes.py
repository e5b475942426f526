"""The transactions of a signed batch (rule X14), and the payments that they are where it counts."""

from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

MAGIC = b"\xfftidekey"
PAYMENT, CANCELLATION = b"\0", b"\1"
MAX_KEY_BYTES, MAX_TOPICS, MAX_TOPIC_BYTES = 1024, 8, 64


class Envelope(NamedTuple):
    """What uses up a key of its batch's account. A cancellation pays nothing."""

    is_cancellation: bool
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes

    @classmethod
    def parse(cls, transaction: bytes) -> "Envelope | None":
        """The envelope that `transaction` is, or None if it is anything else."""
        is_cancellation = transaction.startswith(MAGIC + CANCELLATION)
        if not is_cancellation and not transaction.startswith(MAGIC + PAYMENT):
            return None
        if (parts := key_topics_and_data(transaction, len(MAGIC) + 1)) is None:
            return None
        return None if is_cancellation and any(parts[1:]) else cls(is_cancellation, *parts)


@dataclass(frozen=True, slots=True)
class SignedPayment:
    """A payment that counts, from the `payer` of that name, which uses each `key` once."""

    payer: str
    key: bytes
    topics: tuple[bytes, ...]
    data: bytes


def key_topics_and_data(
    transaction: bytes, start: int
) -> tuple[bytes, tuple[bytes, ...], bytes] | None:
    """What either kind of envelope has from the length of its key on, if that is well formed."""
    at, topics = start + 2 + int.from_bytes(transaction[start : start + 2]) + 1, []
    key = transaction[start + 2 : at - 1]
    try:
        for _ in range(transaction[at - 1]):
            first, at = at + 1, at + 1 + transaction[at]
            topics.append(transaction[first:at])
    except IndexError:
        return None
    fits = (
        at <= len(transaction)
        and 1 <= len(key) <= MAX_KEY_BYTES
        and len(topics) <= MAX_TOPICS
        and all(1 <= len(it) <= MAX_TOPIC_BYTES for it in topics)
        and all(one < other for one, other in pairwise(topics))
    )
    return (key, tuple(topics), transaction[at:]) if fits else None
