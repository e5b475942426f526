"""TLS for the native module's connections. It is done here, since a context cannot export its keys."""

from __future__ import annotations

import ssl
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

from .trust import refuse_ports_that_can_pose, refuse_ports_that_can_sign

if TYPE_CHECKING:
    from ._native import TlsJob

RECORD_BYTES = 1 << 14


def serve(jobs: Iterable[TlsJob], tls: ssl.SSLContext | Mapping[int, ssl.SSLContext]) -> None:
    """Answers all `jobs`. A node that has no context is trusted by the system's authorities."""
    sessions: dict[int, Session] = {}
    for job in jobs:
        try:
            match job.step:
                case "shake":
                    if job.connection not in sessions:
                        context = tls if isinstance(tls, ssl.SSLContext) else tls.get(job.node)
                        sessions[job.connection] = Session(job.address, context)
                    job.answer(*sessions[job.connection].shake(job.data))
                case "encrypt":
                    job.answer(sessions[job.connection].encrypt(job.data), True)
                case "decrypt":
                    job.answer(sessions[job.connection].decrypt(job.data), True)
                case "close":
                    sessions.pop(job.connection, None)
        # Whatever goes wrong ends only that connection.
        except Exception as error:
            job.fail(str(error))


@cache
def _system_context() -> ssl.SSLContext:
    context = ssl.create_default_context()
    context.set_alpn_protocols(["h2"])
    return context


class Session:
    """The client's end of one connection, with no socket."""

    def __init__(self, address: str, context: ssl.SSLContext | None):
        if context:
            refuse_ports_that_can_sign(context, [address])
        self._context, self._received, self._unsent = context, ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = (context or _system_context()).wrap_bio(
            self._received, self._unsent, server_hostname=urlsplit(address).hostname
        )

    def shake(self, received: bytes) -> tuple[bytes, bool]:
        """What to send next, and whether the port has now proved who it is."""
        self._received.write(received)
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return self._unsent.read(), False
        if self._context:
            refuse_ports_that_can_pose(self._context)
        return self._unsent.read(), True

    def encrypt(self, plain: bytes) -> bytes:
        while plain:
            plain = plain[self._tls.write(plain) :]
        return self._unsent.read()

    def decrypt(self, received: bytes) -> bytes:
        self._received.write(received)
        records = []
        with suppress(ssl.SSLWantReadError, ssl.SSLZeroReturnError):
            while record := self._tls.read(RECORD_BYTES):
                records.append(record)
        return b"".join(records)
