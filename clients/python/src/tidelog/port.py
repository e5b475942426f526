"""Asking a gateway's HTTP port until there is an answer.

A redirect is a refusal like any other. Following it could show the token to somebody else.
"""

import json
import os
import socket
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from ipaddress import ip_address
from ssl import SSLCertVerificationError, SSLContext
from typing import Any, TypeVar
from urllib.parse import unquote
from urllib.request import getproxies, proxy_bypass

from urllib3 import BaseHTTPResponse, PoolManager, ProxyManager, Timeout, make_headers
from urllib3.exceptions import ConnectTimeoutError, HTTPError
from urllib3.util import parse_url

from .errors import Expired, Misled, Refused, harmless
from .untrusted import require, untrusted

PAUSE_SECONDS = 0.2
# A page holds whole batches. A liar's can have 2 million transactions, each with 60 bytes of JSON.
MOST_ANSWER_BYTES = 256 << 20
# A problem document has a few sentences.
MOST_PROBLEM_BYTES = 64 << 10
# An answer that comes more slowly than this is being held back, and not just on a thin link.
THINNEST_BYTES_PER_SECOND = 4000
# A connection is reused only for so long, since a firewall forgets an idle one without a word.
REUSE_SECONDS = 5
MOST_IDLE_CONNECTIONS = 256
# A gateway answers about a key within 15 s of having the request. After this long, the answer is lost.
KEY_SECONDS = 20
# A body is sent in parts of this size, each with a timeout of its own.
PART_BYTES = 32 << 10
# A machine that crashes closes no connection, and a read may rightly take long. So silence is probed.
PROBING = {"TCP_KEEPIDLE": 5, "TCP_KEEPALIVE": 5, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 3}
# The kernel would otherwise take a whole body at once, and hide how it leaves.
TCP_OPTIONS = PROBING | {"TCP_NOTSENT_LOWAT": PART_BYTES}
SOCKET_OPTIONS = [
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    # Each system has only some of these names.
    *(
        (socket.IPPROTO_TCP, getattr(socket, it), TCP_OPTIONS[it])
        for it in TCP_OPTIONS
        if hasattr(socket, it)
    ),
]
# With these the gateway asks to be tried again, or a proxy has lost it.
PASSING_STATUSES = {408, 429, 502, 503, 504}
# Such a proxy may also say these, or any from 500 on. The gateway's own errors are problem documents.
SHARED_STATUSES = {404, 410}
# What the gateway knows of a key holds for all attempts: it is cancelled, or is another payment's.
VERDICTS = {410, 422}
# These say what has become of a key, and so count only if they name it.
ABOUT_A_KEY = {200, 404, *VERDICTS}

T = TypeVar("T")


class Port:
    """The port at `address`. Threads may share it, and a forked child opens its own connections."""

    def __init__(self, address: str, token: str | None, tls: SSLContext | None, timeout: float):
        self._address, self._tls, self._timeout = address.rstrip("/"), tls, timeout
        self._headers = {"Content-Type": "application/octet-stream"}
        url = parse_url(address)
        if url.scheme != "https" and tls:
            raise ValueError(f"{address} would not use `tls`; write it with https://")
        # No proxy gets to see such a token either.
        self._has_bare_token = bool(token) and url.scheme != "https"
        if self._has_bare_token and not _is_loopback(url.host or ""):
            raise ValueError(f"a token would travel to {address} in the clear; use https://")
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._pool: tuple[tuple[int, float], PoolManager] | None = None

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_pool": None}

    def ask(
        self,
        path: str,
        read: Callable[[Any], T],
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        key: str | None = None,
        method: str | None = None,
        parse: Callable[[bytearray], Any] = json.loads,
        is_whole: Callable[[bytearray], bool] | None = None,
        on_retry: Callable[[], object] = lambda: None,
    ) -> T:
        """What `read` makes of the JSON at `path`, which must be about `key` if that is given.

        The `method` is POST if there is a `body`, and GET by default. Once any other than a GET may
        have arrived, the refusal of a later attempt leaves the outcome unknown.

        An answer that the gateway streams has no limit, and is asked for again unless it `is_whole`.
        """
        method = method or ("GET" if body is None else "POST")
        deadline, trouble, may_have_arrived = time.monotonic() + self._timeout, "none", False
        while time.monotonic() < deadline:
            pause, end = PAUSE_SECONDS, deadline
            if key is not None:
                upload = len(body or b"") / THINNEST_BYTES_PER_SECOND
                end = min(end, time.monotonic() + upload + KEY_SECONDS)
            try:
                answer, text = self._exchange(method, path, body, headers or {}, end, is_whole)
            except (HTTPError, OSError) as error:
                trouble = harmless(str(error))
                may_have_arrived |= not _is_unconnected(error)
            else:
                if key is not None and answer.status in ABOUT_A_KEY and not _may_pass(answer):
                    require(
                        unquote(answer.headers.get("Tidelog-Key", "")) == key,
                        f"the answer {answer.status} does not name the key {key!r}, so its outcome is "
                        f"unknown; see that {self._address} is a gateway, and of this release",
                    )
                if answer.status == 200:
                    with untrusted():
                        found = parse(text)
                        if key is not None and answer.headers.get("Tidelog-Exposed") == "true":
                            found["exposed"] = True
                        return read(found)
                _raise_if_misled(answer, text)
                refusal = _refusal(answer, text)
                if not _may_pass(answer):
                    if method == "GET" or not may_have_arrived or refusal.status in VERDICTS:
                        raise refusal
                    raise TimeoutError(
                        "an earlier attempt may have been saved, so the outcome is unknown; "
                        f"then came the refusal {refusal}"
                    ) from refusal
                # Also with a 503, a proxy may have passed it on, and the gateway may have it pending.
                trouble, may_have_arrived = str(refusal), True
                if (asked := answer.headers.get("Retry-After", "")).isdecimal():
                    pause = float(asked)
            on_retry()
            time.sleep(max(0, min(pause, deadline - time.monotonic())))
        raise TimeoutError(
            f"no answer in {self._timeout} s; the last trouble was {self._address}: {trouble}"
        )

    def _exchange(
        self,
        method: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        deadline: float,
        is_whole: Callable[[bytearray], bool] | None,
    ) -> tuple[BaseHTTPResponse, bytearray]:
        """One attempt. A body or an answer that is still moving at the `deadline` is waited for."""
        began, text = time.monotonic(), bytearray()
        # A socket takes neither zero nor infinity.
        left = min(max(deadline - began, 0.001), 1e6)
        timeout, parts = Timeout(total=left), None
        if body is not None and len(body) > PART_BYTES:
            parts = [body[at : at + PART_BYTES] for at in range(0, len(body), PART_BYTES)]
            headers = {**headers, "Content-Length": str(len(body))}
            timeout = Timeout(connect=left, read=left)
        with self._connections().urlopen(
            method,
            self._address + path,
            body=parts or body,
            headers={**self._headers, **headers},
            timeout=timeout,
            retries=False,
            redirect=False,
            preload_content=False,
        ) as answer:
            if parts:
                began = time.monotonic()
                deadline = began + left
            most = MOST_ANSWER_BYTES if answer.status in (200, 410) else MOST_PROBLEM_BYTES
            is_streamed = answer.status == 200 and is_whole is not None
            while part := answer.read1(1 << 16, decode_content=False):
                text += part
                require(is_streamed or len(text) <= most, "the answer is too long")
                if time.monotonic() > max(deadline, began + len(text) / THINNEST_BYTES_PER_SECOND):
                    raise TimeoutError("the answer takes too long")
        # To the library, a connection that ends in the headers is an answer with no body. A proxy that
        # speaks HTTP/1.0 to the gateway cannot tell a stream that has broken off from a whole one.
        if answer.status == 200 and not (is_whole or bool)(text):
            raise ConnectionError("the answer has broken off")
        return answer, text

    def _connections(self) -> PoolManager:
        era, pool = (os.getpid(), time.monotonic() // REUSE_SECONDS), self._pool
        if pool is None or pool[0] != era:
            pool = self._pool = era, _pool_for(self._address, self._tls, self._has_bare_token)
        return pool[1]


def _pool_for(address: str, tls: SSLContext | None, is_direct: bool) -> PoolManager:
    """Unless it `is_direct`, it goes through the proxy that the environment names for `address`."""
    url = parse_url(address)
    proxy = getproxies().get(url.scheme or "")
    terms: dict[str, Any] = {
        "maxsize": MOST_IDLE_CONNECTIONS,
        "ssl_context": tls,
        "socket_options": SOCKET_OPTIONS,
    }
    if is_direct or not proxy or proxy_bypass(url.netloc or ""):
        return PoolManager(**terms)
    via = parse_url(proxy if "://" in proxy else f"http://{proxy}")
    login = make_headers(proxy_basic_auth=via.auth and unquote(via.auth))
    return ProxyManager(via.url, proxy_headers=login, **terms)


def _is_loopback(host: str) -> bool:
    with suppress(ValueError):
        return ip_address(host.strip("[]")).is_loopback
    return host == "localhost"


def _is_unconnected(error: Exception) -> bool:
    """Whether `error` has ended an attempt before any of its request had left."""
    causes = error, *error.args
    return any(isinstance(it, ConnectTimeoutError | SSLCertVerificationError) for it in causes)


def _raise_if_misled(answer: BaseHTTPResponse, text: bytearray) -> None:
    if answer.status == 409:
        with suppress(LookupError, TypeError, ValueError, RecursionError):
            problem = json.loads(text)
            raise Misled(int(problem["slot"]), str(problem["detail"]))


def _refusal(answer: BaseHTTPResponse, text: bytearray) -> Refused:
    kind = Expired if answer.status == 410 else Refused
    refusal = kind(answer.status, answer.reason or "")
    with suppress(LookupError, TypeError, ValueError, RecursionError):
        problem = json.loads(text)
        refusal = kind(answer.status, str(problem["detail"]))
        if isinstance(refusal, Expired):
            refusal.reason, refusal.receipt = problem["reason"], problem.get("receipt")
    return refusal


def _may_pass(answer: BaseHTTPResponse) -> bool:
    is_problem = answer.headers.get("Content-Type", "").startswith("application/problem+json")
    is_shared = answer.status in SHARED_STATUSES or answer.status >= 500
    return answer.status in PASSING_STATUSES or (is_shared and not is_problem)
