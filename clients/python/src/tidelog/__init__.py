"""Submit to a Tidelog cluster, follow its log, and verify its receipts."""

from .client import Client
from .cluster import Cluster
from .entries import Counted
from .envelopes import SignedPayment
from .errors import Expired, Refused, UnknownPayer, Unproven
from .gateway import Gateway, Paid
from .payments import Payment, Status
from .proofs import Entry, Saved, verify, verify_payment

__all__ = [
    "Client",
    "Cluster",
    "Counted",
    "Entry",
    "Expired",
    "Gateway",
    "Paid",
    "Payment",
    "Refused",
    "Saved",
    "SignedPayment",
    "Status",
    "UnknownPayer",
    "Unproven",
    "verify",
    "verify_payment",
]
