"""Which TLS contexts let no firm pose as another firm's port.

A firm chooses the names in its port's certificate, and OpenSSL takes any trusted one for every host that it
names. A context does not show such certificates, but only counts them. So it may trust authorities, or else
one port's certificate and nothing beside it.
"""

from collections.abc import Iterable
from contextlib import suppress
from ssl import CERT_NONE, SSLContext
from typing import Any
from urllib.parse import urlsplit

REMEDY = (
    "give each validator a context that trusts only its own port, as in "
    'tls={0: ssl.create_default_context(cafile="0.pem"), 1: ...}'
)


def refuse_ports_that_can_sign(tls: SSLContext, addresses: Iterable[str]) -> None:
    """OpenSSL lets a trusted certificate sign for any host, unless it is marked as no authority's."""
    hosts = set()
    for address in addresses:
        # Nobody connects to an address that is no URL.
        with suppress(ValueError):
            hosts.add(urlsplit(address).hostname)
    for authority in tls.get_ca_certs():
        names: Any = authority.get("subjectAltName", ())
        if named := hosts.intersection(name.lower() for kind, name in names if kind != "DirName"):
            raise ValueError(
                f"the trusted certificate of {named.pop()} can sign for other validators too; "
                "ask its operator for one with basicConstraints=critical,CA:FALSE"
            )


def refuse_ports_that_can_pose(tls: SSLContext) -> None:
    """A certificate in a `capath` is counted only once a handshake has used it. So call this after each."""
    counts = tls.cert_store_stats()
    if not counts["x509"] and tls.verify_mode != CERT_NONE:
        raise ValueError(
            f"`tls` has loaded no certificate, and those of a `capath` cannot be checked; {REMEDY}"
        )
    if counts["x509"] > max(counts["x509_ca"], 1):
        raise ValueError(
            "`tls` trusts a port's certificate among others, and that may name another validator's "
            f"host; {REMEDY}"
        )
