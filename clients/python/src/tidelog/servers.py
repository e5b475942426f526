"""Whom a client asks, and asking over HTTP until there is an answer."""

import json
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from http.client import HTTPException, HTTPResponse, IncompleteRead
from ssl import SSLContext
from typing import Any, TypeVar
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from .errors import Refused, Unproven
from .untrusted import parse, require, untrusted

PAUSE_SECONDS = 0.2
# How long one of several servers may take. A validator itself gives up after 15 s.
ATTEMPT_SECONDS = 20
# With these, the server asks to be tried again. After 504 the outcome is unknown.
PASSING_STATUSES = {429, 503, 504}
# An honest answer is under 17 MB before it is turned into JSON.
MOST_ANSWER_BYTES = 64 << 20

T = TypeVar("T")


class Servers:
    """Some URLs that give the same service. All calls keep to one of them until it fails."""

    def __init__(
        self, addresses: Sequence[str], token: str | None, tls: SSLContext | None, timeout: float
    ):
        self._token = token
        self.tls, self.timeout = tls, timeout
        self.addresses = [address.rstrip("/") for address in addresses]
        self._present = 0

    def credentials(self, address: str) -> dict[str, str]:
        """The headers for `address`. Whoever has seen a token can use it, so only the first gets it."""
        is_for_it = self._token and address == self.addresses[0]
        return {"authorization": f"Bearer {self._token}"} if is_for_it else {}

    def choose(self, excluded: Mapping[str, Exception]) -> str:
        """The first from the present one on that is not excluded. With none, raises why."""
        for address in self.addresses[self._present :] + self.addresses[: self._present]:
            if address not in excluded:
                return address
        raise next(iter(excluded.values()))

    def leave(self, address: str) -> None:
        """Makes the one after `address` the present one."""
        self._present = self.addresses.index(address) + 1

    def attempt_seconds(self) -> float:
        """How long to wait for one of them."""
        return self.timeout if len(self.addresses) == 1 else min(self.timeout, ATTEMPT_SECONDS)

    def ask(
        self,
        path: str,
        check: Callable[[Any], T],
        body: bytes | None = None,
        headers: Mapping[str, bytes] | None = None,
    ) -> T:
        """What `check` makes of the first answer that it accepts."""
        deadline, trouble = time.monotonic() + self.timeout, ""
        excluded: dict[str, Exception] = {}
        while (left := deadline - time.monotonic()) > 0:
            address, pause = self.choose(excluded), PAUSE_SECONDS
            request = Request(address + path, body, {"Content-Type": "application/octet-stream"})
            for name, value in self.credentials(address).items():
                request.add_unredirected_header(name, value)
            for name, raw in (headers or {}).items():
                request.add_unredirected_header(name, raw.decode("latin-1"))
            try:
                text = self._fetch(request, min(left, self.attempt_seconds()))
                with untrusted():
                    return check(parse(text))
            except _Busy as busy:
                trouble = f"{address}: {busy.refusal}"
                # One of several must not make us wait for the others too.
                pause = busy.seconds if len(self.addresses) == 1 else pause
            except (OSError, HTTPException) as error:
                trouble = f"{address}: {error}"
            except (Refused, Unproven) as error:
                excluded[address], pause = error, 0
                self.choose(excluded)
            self.leave(address)
            time.sleep(max(0, min(pause, deadline - time.monotonic())))
        raise TimeoutError(f"no answer in {self.timeout} s; the last trouble was {trouble}")

    def _fetch(self, request: Request, seconds: float) -> bytes:
        deadline = time.monotonic() + seconds
        try:
            with urlopen(request, timeout=seconds, context=self.tls) as answer:
                return _read(answer, deadline)
        except HTTPError as error:
            detail = error.reason
            with (
                error,
                suppress(
                    OSError, HTTPException, LookupError, TypeError, ValueError, RecursionError
                ),
            ):
                detail = str(json.loads(_read(error, deadline))["detail"])
            if error.code not in PASSING_STATUSES:
                raise Refused(error.code, detail) from None
            asked = error.headers.get("Retry-After", "")
            pause = float(asked) if asked.isdecimal() else PAUSE_SECONDS
            raise _Busy(Refused(error.code, detail), pause) from None


class _Busy(Exception):
    def __init__(self, refusal: Refused, seconds: float):
        self.refusal, self.seconds = refusal, seconds


def _read(answer: HTTPResponse | HTTPError, deadline: float) -> bytes:
    """The body of an answer, which a liar could make endless in size or in time."""
    body = bytearray()
    while part := answer.read1(1 << 16):
        body += part
        require(len(body) <= MOST_ANSWER_BYTES, "the answer is too long")
        if time.monotonic() > deadline:
            raise TimeoutError("the answer takes too long")
    if answer.length:
        raise IncompleteRead(b"", answer.length)
    return bytes(body)
