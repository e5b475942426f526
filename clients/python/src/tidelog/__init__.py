"""Submit to a Tidelog cluster, follow its log, and verify its receipts."""

from .client import Client
from .cluster import Cluster
from .errors import Expired, Refused, Unproven
from .gateway import Gateway, Paid
from .log import Counted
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
    "Status",
    "Unproven",
    "verify",
    "verify_payment",
]
