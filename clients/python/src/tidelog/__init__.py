"""Submit to a Tidelog cluster, follow its log, and verify its receipts."""

from .client import Client, Refused, Saved
from .cluster import Cluster
from .proofs import Entry, verify
from .untrusted import Unproven

__all__ = ["Client", "Cluster", "Entry", "Refused", "Saved", "Unproven", "verify"]
