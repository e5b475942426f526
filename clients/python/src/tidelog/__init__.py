"""Submit to a Tidelog cluster, follow its log, and verify its receipts."""

from .client import Client
from .cluster import Cluster
from .errors import Refused, Unproven
from .gateway import Gateway, Paid, Status
from .proofs import Entry, Saved, verify

__all__ = [
    "Client",
    "Cluster",
    "Entry",
    "Gateway",
    "Paid",
    "Refused",
    "Saved",
    "Status",
    "Unproven",
    "verify",
]
