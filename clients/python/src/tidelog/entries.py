"""What a reader yields: each payment once, with its payer (rule X14)."""

from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from typing import NamedTuple, Self
from warnings import warn

from .cluster import Cluster
from .envelopes import Envelope, SignedPayment, Unreadable
from .errors import Refused
from .kinds import LEGACY, meaning
from .proofs import Held, signed_payment
from .times import time_of
from .unsigned import Deduplicator, UnsignedPayment, ValidCopy


class _Fields(NamedTuple):
    slot: int
    index: int  # type: ignore[assignment]
    data: bytes
    payment: SignedPayment | UnsignedPayment | None


class Counted(_Fields):
    """A `payment` where it counts, whose `data` this is, or in an unsigned read a plain transaction.

    Its `time` is the agreed time of its block, unless the log had none yet. Like the later fields
    of `os.stat_result`, that is no part of the tuple, so an entry unpacks into four values.
    """

    time: datetime | None = None

    def __new__(
        cls,
        slot: int,
        index: int,
        data: bytes,
        payment: SignedPayment | UnsignedPayment | None,
        time: datetime | None = None,
    ) -> Self:
        entry = tuple.__new__(cls, (slot, index, data, payment))
        entry.time = time
        return entry

    @property
    def payer(self) -> str | None:
        """The name of the payer that has signed it."""
        return self.payment.payer if self.payment else None

    @property
    def account(self) -> int | None:
        """The account from which it was paid. That and the `key` identify a payment."""
        return self.payment.account if isinstance(self.payment, SignedPayment) else None

    @property
    def not_after(self) -> datetime | None:
        """Its deadline, if it had one."""
        return self.payment.not_after if isinstance(self.payment, SignedPayment) else None

    @property
    def disclosure(self) -> bytes | None:
        """What opens this one payment for anybody, if it is sealed in the log."""
        return self.payment.disclosure if isinstance(self.payment, SignedPayment) else None

    @property
    def key(self) -> str | None:
        """That payer's key for it. Two read the same only if the payer lies."""
        return self.payment.key.decode(errors="replace") if self.payment and self.payer else None


def counted(
    cluster: Cluster, log: Iterable[Held], *, unsigned: bool = False
) -> Iterator[Counted | Unreadable]:
    """What counts in some verified slots, with nothing opened. An `unsigned` log begins at slot 0."""
    seen = Deduplicator()
    for kind, entries, slot_time in log:
        time = time_of(slot_time.millis) if slot_time.millis else None
        if kind == LEGACY and not unsigned:
            raise Refused(400, "a read among unsigned payments needs `unsigned=True`")
        for slot, index, data in entries:
            match meaning(kind, slot_time, data):
                case Envelope(is_cancellation=False) as envelope if not envelope.is_expired(
                    slot_time
                ):
                    paid = signed_payment(cluster, kind, envelope)
                    if envelope.sealed:
                        fields = paid.payer, paid.account, paid.topics
                        yield Unreadable(slot, index, time, *fields, "foreign", data)
                    else:
                        yield Counted(slot, index, paid.data, paid, time)
                case UnsignedPayment() as payment:
                    seen.forget_before(slot)
                    if (copy := ValidCopy.of(slot, payment)) and seen.remember(copy):
                        yield Counted(slot, index, payment.data, payment, time)
                case "plain" if unsigned:
                    yield Counted(slot, index, data, None, time)


def warn_if_broken(payment: Unreadable) -> None:
    """What a reader does by default with a payment that it cannot open."""
    if payment.reason == "broken":
        warn(f"{payment.payer} has signed a broken payment, which pays nothing", stacklevel=2)


def warn_of_no_keys(on_unreadable: Callable[[Unreadable], object], remedy: str) -> None:
    """For a reader without any view key, whose caller would not hear of what it passes over."""
    if on_unreadable is warn_if_broken:
        problem = "no view key was found, so this read passes over every sealed payment"
        warn(f"{problem}; {remedy}", stacklevel=3)
