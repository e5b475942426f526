"""Pay through a Tidelog gateway, follow the log, and verify its receipts and statements."""

from .client import Client
from .cluster import Cluster
from .entries import Counted
from .envelopes import Cancellation, SignedPayment, Unreadable
from .errors import (
    Expired,
    LacksViewKey,
    LaterEpoch,
    Misled,
    Refused,
    RetiredKeys,
    UnknownPayer,
    Unproven,
)
from .gateway import Gateway, Paid, Status
from .proofs import Entry, Saved, verify, verify_cancellation, verify_payment
from .sealing import ViewKeys
from .statements import Statement, verify_statement
from .unsigned import UnsignedPayment

__all__ = [
    "Cancellation",
    "Client",
    "Cluster",
    "Counted",
    "Entry",
    "Expired",
    "Gateway",
    "LacksViewKey",
    "LaterEpoch",
    "Misled",
    "Paid",
    "UnsignedPayment",
    "Refused",
    "RetiredKeys",
    "Saved",
    "SignedPayment",
    "Statement",
    "Status",
    "UnknownPayer",
    "Unproven",
    "Unreadable",
    "ViewKeys",
    "verify",
    "verify_cancellation",
    "verify_payment",
    "verify_statement",
]
