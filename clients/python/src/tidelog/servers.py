"""Whom a client asks, and asking over HTTP until there is an answer."""

import json
import random
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from http.client import HTTPResponse
from socket import gaierror
from ssl import SSLCertVerificationError, SSLContext
from typing import Any, TypeVar
from urllib.error import URLError
from urllib.request import Request

from .errors import Refused, Unproven, harmless, in_doubt
from .exchange import StillArriving, exchange
from .grace import Grace
from .silences import Silences
from .untrusted import parse, untrusted

PAUSE_SECONDS = 0.2
# How long one of several servers may take. A validator itself gives up after 15 s.
ATTEMPT_SECONDS = 20
# A validator's honest answer is under 17 MB before it is turned into JSON.
MOST_ANSWER_BYTES = 64 << 20
# With these, the server asks to be tried again. After 504 the outcome is unknown.
PASSING_STATUSES = {429, 503, 504}
# Only a proxy says these, and it does not know what has become of the request.
PROXY_STATUSES = {408, 502}
# A proxy that has lost its server may also say these, or any from 500 on.
SHARED_STATUSES = {404, 410}
DENYING_STATUSES = {401, 403}
ONLY_VOTES_STATUS = 421
# These end an attempt before any of its request has left.
UNCONNECTED = ConnectionRefusedError, gaierror, SSLCertVerificationError

T = TypeVar("T")


class Servers:
    """Some URLs that give the same service. All calls keep to one of them until it fails."""

    def __init__(
        self,
        addresses: Sequence[str],
        token: str | None,
        tls: SSLContext | Mapping[str, SSLContext] | None,
        timeout: float,
        parse: Callable[[bytearray], Any] = parse,
        vet: Callable[[SSLContext], None] | None = None,
        f: int = 0,
    ):
        self._parse, self._vet, self._f = parse, vet, f
        self._token = token
        self._tls, self.timeout = tls, timeout
        self.addresses = list(dict.fromkeys(address.rstrip("/") for address in addresses))
        self._present = 0
        self._silences = Silences()

    def credentials(self, address: str) -> dict[str, str]:
        """The headers for `address`. Whoever has seen a token can use it, so only the first gets it."""
        is_for_it = self._token and address == self.addresses[0]
        return {"authorization": f"Bearer {self._token}"} if is_for_it else {}

    def tls(self, address: str) -> SSLContext | None:
        """What `address` is trusted by. `None` stands for the system's authorities."""
        return self._tls.get(address) if isinstance(self._tls, Mapping) else self._tls

    def vet(self, address: str) -> None:
        """Raises if the handshake with `address` is not to be believed. Nothing may be sent before."""
        if self._vet and (tls := self.tls(address)):
            self._vet(tls)

    def choose(self, excluded: Mapping[str, Exception]) -> str:
        """The first from the present one on that is not excluded. With none, raises why."""
        for address in self.addresses[self._present :] + self.addresses[: self._present]:
            if address not in excluded:
                return address
        raise next(iter(excluded.values()))

    def leave(self, address: str) -> None:
        """Makes the one after `address` the present one."""
        self._present = self.addresses.index(address) + 1

    def turn_to(self, address: str) -> None:
        """Makes `address` the present one."""
        self._present = self.addresses.index(address)

    def turn_to_any_other(self) -> None:
        """Liars may be neighbours in the list, so this does not take the next."""
        if others := set(self.addresses) - {self.choose({})}:
            self.turn_to(random.choice([*others]))

    def attempt_seconds(self) -> float:
        """How long to wait for one of them."""
        return self.timeout if len(self.addresses) == 1 else min(self.timeout, ATTEMPT_SECONDS)

    def ask(
        self,
        path: str,
        check: Callable[[Any], T],
        body: bytes | None = None,
        headers: Mapping[str, bytes] | None = None,
        *,
        large: bool = False,
        most_bytes: int = MOST_ANSWER_BYTES,
        verdicts: Collection[int] = (),
        fallback: str | None = None,
    ) -> T:
        """What `check` makes of the first answer that it accepts.

        A `large` answer may need longer than one attempt on a thin link. So each attempt that runs out
        while it is still arriving makes the later ones longer, and does not count against the timeout.
        That ends while more than f others refuse, or one liar could hold the call for days.
        The first few times, nor does it count if f others then waste an attempt each.

        Once a `body` may have arrived, a refusal of a later attempt leaves the outcome unknown,
        unless its status is one of the `verdicts`, which speak for all attempts.

        A `fallback` is one that was left though it had not failed. Those that come before it are only
        spares: they must be prompt, and their time does not count against the timeout.
        """
        allowed = self.attempt_seconds()
        # Reading twice does no harm, so one attempt leaves half of even a short timeout for a second.
        half, may_ask_twice = self.timeout / 2, body is None and len(self.addresses) > 1
        grace = Grace(half, max(0, allowed - half) if may_ask_twice else 0)
        deadline, trouble = time.monotonic() + self.timeout, ""
        excluded: dict[str, Exception] = {}
        busy_ones: set[str] = set()
        may_have_arrived = False
        while (left := deadline - time.monotonic()) > 0:
            address, pause = self.choose(excluded), PAUSE_SECONDS
            began, seconds = time.monotonic(), min(left, allowed)
            fallback = None if address == fallback else fallback
            probe = partial(self._begins_to_answer, address, path)
            patience = self._silences.patience(address, probe, seconds) if fallback else seconds
            if patience is None:
                self.leave(address)
                continue
            try:
                request = self._request(address, path, body, headers or {})
                text = self._fetch(address, request, seconds, most_bytes, patience)
                with untrusted():
                    return check(self._parse(text))
            except _Busy as busy:
                # Also with a 503, a proxy may have passed it on, and a gateway may have it pending.
                may_have_arrived = True
                busy_ones.add(address)
                trouble = f"{address}: {busy.refusal}"
                # One of several must not make us wait for the others too.
                pause = busy.seconds if len(self.addresses) == 1 else pause
            except (Refused, Unproven) as error:
                excluded[address], pause = error, 0
                may_have_arrived |= isinstance(error, Unproven)
                try:
                    self.choose(excluded)
                except Refused as refusal:
                    if body is not None and may_have_arrived and refusal.status not in verdicts:
                        raise in_doubt(refusal) from refusal
                    raise
            # A liar can make the HTTP library raise nearly anything.
            except Exception as error:
                trouble = f"{address}: {harmless(str(error))}"
                cause = error.reason if isinstance(error, URLError) else error
                may_have_arrived |= not isinstance(cause, UNCONNECTED)
                busy_ones.discard(address)
                is_arriving = large and isinstance(error, StillArriving)
                if is_arriving and self._deserves_time(address, busy_ones, excluded):
                    allowed += self.attempt_seconds()
                    deadline += allowed
                    grace.wait_for(address, self._f * (allowed + pause))
                if fallback and not is_arriving and time.monotonic() - began >= patience:
                    self._silences.note(address, probe)
            spent = time.monotonic() - began + pause
            deadline += spent if fallback else grace.take(address, spent)
            self.leave(address)
            time.sleep(max(0, min(pause, deadline - time.monotonic())))
        raise TimeoutError(f"no answer in {self.timeout} s; the last trouble was {trouble}")

    def _request(
        self, address: str, path: str, body: bytes | None, headers: Mapping[str, bytes]
    ) -> Request:
        """Raises if `address`, which another firm may have chosen, is no URL."""
        request = Request(address + path, body, {"Content-Type": "application/octet-stream"})
        for name, value in self.credentials(address).items():
            request.add_unredirected_header(name, value)
        for name, raw in headers.items():
            request.add_unredirected_header(name, raw.decode("latin-1"))
        return request

    def _deserves_time(
        self, address: str, busy_ones: set[str], excluded: Mapping[str, Exception]
    ) -> bool:
        """Whether at most f others have refused or lied.

        Any number may be down or only vote, and the first may be the only one that admits this client.
        """
        excuses = {ONLY_VOTES_STATUS, *(DENYING_STATUSES if address == self.addresses[0] else ())}
        excused = {
            it for it, why in excluded.items() if isinstance(why, Refused) and why.status in excuses
        }
        return len({*busy_ones, *excluded} - excused - {address}) <= self._f

    def _begins_to_answer(self, address: str, path: str) -> bool:
        """Whether `address` serves `path`. No byte of the answer is allowed, so it is not downloaded."""
        seconds = self.attempt_seconds()
        try:
            self._fetch(address, self._request(address, path, None, {}), seconds, 0, seconds)
        except Exception as error:
            return isinstance(error, Unproven)
        return True

    def _fetch(
        self, address: str, request: Request, seconds: float, most_bytes: int, patience: float
    ) -> bytearray:
        tls, vet = self.tls(address), partial(self.vet, address)
        answer, body = exchange(request, seconds, most_bytes, tls, vet, patience)
        if answer.status == 200:
            return body
        detail = answer.reason
        with suppress(LookupError, TypeError, ValueError, RecursionError):
            detail = str(json.loads(body)["detail"])
        refusal = Refused(answer.status, detail)
        if answer.status not in PASSING_STATUSES and not _is_of_proxy(answer):
            raise refusal
        asked = answer.headers.get("Retry-After", "")
        raise _Busy(refusal, float(asked) if asked.isdecimal() else PAUSE_SECONDS)


def _is_of_proxy(answer: HTTPResponse) -> bool:
    """Whether it means only that the server was not reached. A server's own errors are problem documents."""
    is_problem = answer.headers.get("Content-Type", "").startswith("application/problem+json")
    is_shared = answer.status in SHARED_STATUSES or answer.status >= 500
    return answer.status in PROXY_STATUSES or (is_shared and not is_problem)


class _Busy(Exception):
    def __init__(self, refusal: Refused, seconds: float):
        self.refusal, self.seconds = refusal, seconds
