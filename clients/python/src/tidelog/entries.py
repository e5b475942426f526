"""Reading each payment once, with its payer (rule X14)."""

from collections.abc import Iterator
from typing import NamedTuple

from .cluster import Cluster
from .counting import MOST_REMEMBERED, Meant, first_copies, meanings
from .envelopes import Envelope, SignedPayment
from .errors import Refused
from .kinds import LEGACY
from .log import Scan
from .memos import Memos
from .proofs import signed_payment
from .unsigned import UnsignedPayment

BEFORE_CUT_OVER = (
    "the read begins before the cut-over to signed payments; add `unsigned=True` to get the "
    "unsigned payments there too, which name no payer"
)


class Counted(NamedTuple):
    """A `payment` where it counts, whose `data` this is, or in an unsigned read a plain transaction."""

    slot: int
    index: int  # type: ignore[assignment]
    data: bytes
    payment: SignedPayment | UnsignedPayment | None

    @property
    def payer(self) -> str | None:
        """The name of the payer that has signed it."""
        return self.payment.payer if self.payment else None

    @property
    def key(self) -> str | None:
        """That payer's key for it. Two read the same only if the payer lies."""
        return self.payment.key.decode(errors="replace") if self.payment and self.payer else None


def signed_entries(cluster: Cluster, read: Scan, start: int) -> Iterator[Counted]:
    """The signed payments from slot `start` on. This remembers nothing, and never looks back."""
    for page in read(start, None):
        if any(it.kind == LEGACY for it in page):
            raise Refused(400, BEFORE_CUT_OVER)
        for it in meanings(page):
            if isinstance(it.meaning, Envelope):
                yield from _shown(cluster, it)


def all_entries(
    cluster: Cluster,
    read: Scan,
    start: int,
    most: int = MOST_REMEMBERED,
    memos: Memos | None = None,
) -> Iterator[Counted]:
    """The same with plain transactions, and with each payment from before the cut-over once."""
    for it in first_copies(read, start, most, memos):
        yield from _shown(cluster, it)


def _shown(cluster: Cluster, meant: Meant) -> Iterator[Counted]:
    slot, index, _ = meant.entry
    match meant.meaning:
        case Envelope(is_cancellation=False) as envelope:
            paid = signed_payment(cluster, meant.kind, envelope)
            yield Counted(slot, index, paid.data, paid)
        case UnsignedPayment() as unsigned:
            yield Counted(slot, index, unsigned.data, unsigned)
        case "plain":
            yield Counted(*meant.entry, None)
