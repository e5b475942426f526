"""One HTTP request to a server that may lie.

A redirect is an answer like any other, and is not followed: it could lead to a service that only this
machine can reach. One deadline covers the whole exchange, since a socket's own timeout begins anew
with each byte.
"""

import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection, IncompleteRead
from ssl import SSLContext
from threading import Timer
from urllib.request import AbstractHTTPHandler, OpenerDirector, ProxyHandler, Request

from .untrusted import require

# A problem document has a few sentences.
MOST_PROBLEM_BYTES = 64 << 10
# An answer that comes more slowly than this is being held back, and not just on a thin link.
THINNEST_BYTES_PER_SECOND = 4000


class StillArriving(TimeoutError):
    """The time ran out while the answer was coming as fast as a thin link would carry it."""


def exchange(
    request: Request,
    seconds: float,
    most_bytes: int,
    tls: SSLContext | None,
    vet: Callable[[], None],
    patience: float,
) -> tuple[HTTPResponse, bytearray]:
    """The answer to `request`, whatever its status, and its body. `vet` follows the TLS handshake.

    The server has `seconds` in all, and may send nothing for `patience` seconds at a time.
    """
    deadline, body = time.monotonic() + seconds, bytearray()
    try:
        with ExitStack() as stack:
            opener = _opener(stack, deadline, tls, vet)
            answer = stack.enter_context(opener.open(request, timeout=min(seconds, patience)))
            most = most_bytes if answer.status == 200 else MOST_PROBLEM_BYTES
            while part := answer.read1(1 << 16):
                body += part
                require(len(body) <= most, "the answer is too long")
            # To the library, a connection that ends in the headers is an answer with no length or body.
            is_cut = answer.status == 200 and answer.length is None and not body
            if answer.length or is_cut:
                raise IncompleteRead(b"", answer.length)
    finally:
        # Hanging up at the deadline can look like any failure, or like the end of the answer.
        if time.monotonic() >= deadline:
            flowed = len(body) > THINNEST_BYTES_PER_SECOND * max(seconds, 1)
            raise (StillArriving if flowed else TimeoutError)("the answer takes too long")
    return answer, body


def _opener(
    stack: ExitStack, deadline: float, tls: SSLContext | None, vet: Callable[[], None]
) -> OpenerDirector:
    """It has none of the usual handlers of statuses, and its connections end at the `deadline`."""

    class Plain(HTTPConnection):
        def connect(self) -> None:
            super().connect()
            stack.enter_context(_hang_up_at(deadline, self.sock.dup()))

    class Secure(HTTPSConnection, Plain):
        """It connects through `Plain`, and then shakes hands."""

        def connect(self) -> None:
            super().connect()
            vet()

    class Handler(AbstractHTTPHandler):
        http_request = https_request = AbstractHTTPHandler.do_request_

        def http_open(self, request: Request) -> HTTPResponse:
            return self.do_open(Plain, request)

        def https_open(self, request: Request) -> HTTPResponse:
            return self.do_open(Secure, request, context=tls)

    opener = OpenerDirector()
    opener.add_handler(ProxyHandler())
    opener.add_handler(Handler())
    return opener


@contextmanager
def _hang_up_at(deadline: float, connection: socket.socket) -> Iterator[None]:
    def hang_up() -> None:
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)

    timer = Timer(deadline - time.monotonic(), hang_up)
    timer.daemon = True
    with connection:
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()
