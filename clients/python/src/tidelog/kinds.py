"""The kinds of slots (rule X5), and what a transaction means in each (rules X14, X17 and T7)."""

from typing import Any, Literal

from .envelopes import Envelope
from .times import SlotTime
from .unsigned import UnsignedPayment
from .untrusted import Json, as_number, as_object, require

# A kind is its number. That of a counted slot is COUNTED plus the account that pays in it.
LEGACY, PLAIN, STALE, COUNTED = range(4)
NAMED = {"plain": PLAIN, "stale": STALE}


def kind_in(fields: Json) -> int:
    """The `kind` of a checkpoint's leaf, or of a slot in a topic's page."""
    if "kind" not in fields:
        return LEGACY
    given: Any = fields["kind"]
    if isinstance(given, str):
        require(given in NAMED, "that is no kind of slot")
        return NAMED[given]
    return COUNTED + as_number(as_object(given, ["counted"])["counted"])


def kind_of(block: Json, header: Json, is_marked: bool) -> int:
    """The kind of the slot to which a verified `block` gives `header`."""
    if "payer" in header.get("part", {}):
        return COUNTED + int(header["part"]["payer"]["account"]) if is_marked else STALE
    return PLAIN if "accounts_root" in block else LEGACY


def meaning(
    kind: int, time: SlotTime, transaction: bytes
) -> Envelope | UnsignedPayment | Literal["plain"] | None:
    """What `transaction` is in a slot of that kind and time, or None if readers pass over it.

    An envelope that it returns has used up its key. It may be a cancellation, or have expired.
    One that is sealed has done so only if it opens.
    """
    if envelope := Envelope.in_slot(time, transaction):
        is_judged = envelope.not_after is None or time.is_checked or envelope.is_expired(time)
        return envelope if kind >= COUNTED and is_judged else None
    if unsigned := UnsignedPayment.parse(transaction):
        return unsigned if kind == LEGACY else None
    return None if kind == STALE else "plain"
