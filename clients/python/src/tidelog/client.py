"""Talking to one validator over HTTP, and believing only what it proves."""

import json
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPException, HTTPResponse, IncompleteRead
from ssl import SSLContext
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from .cluster import Cluster
from .proofs import Entry, verify
from .reads import Slots
from .untrusted import Unproven, require, untrusted

PAUSE_SECONDS = 0.2
# With these, the validator asks to be tried again. After 504 the outcome is unknown.
PASSING_STATUSES = {429, 503, 504}
# An honest answer is under 17 MB before it is turned into JSON.
MOST_ANSWER_BYTES = 64 << 20


class Refused(Exception):
    """The validator will not do this, and trying again would not help."""


@dataclass(frozen=True)
class Saved:
    """A saved transaction, and the verified receipt that proves it to anybody."""

    entry: Entry
    receipt: dict

    @property
    def slot(self) -> int:
        return self.entry.slot

    @property
    def index(self) -> int:
        return self.entry.index


class Client:
    """A client of validator `node`.

    A call raises `TimeoutError` if the validator has been unavailable for `timeout` seconds, and
    `Unproven` if it lies. `tls` can hold a private authority or a client certificate.
    """

    def __init__(
        self,
        cluster: Cluster,
        node: int = 0,
        *,
        token: str | None = None,
        tls: SSLContext | None = None,
        timeout: float = 60,
    ):
        self._cluster = cluster
        self._address = cluster.addresses[node]
        self._token = token
        self._tls = tls
        self._timeout = timeout

    def submit(self, transaction: bytes, *, compact: bool = False) -> Saved:
        """Waits until `transaction` is saved. After a `TimeoutError` the outcome is unknown.

        A `compact` receipt is smaller than one of pages and shows no other transaction, but it
        waits until f + 1 validators have downloaded the batch.

        A retry is safe at the same validator within its retry cache: its newest 64 MB, 400,000
        transactions or 8,192 batches, which can pass in seconds. Later, or at another validator, it
        can save the bytes twice. That goes for the retries that this call makes by itself too.
        """
        kind = "compact" if compact else "pages"
        answer = self._ask(f"/v1/transactions?receipt={kind}", transaction)
        with untrusted():
            saved = Saved(verify(self._cluster, answer["receipt"]), answer["receipt"])
        if saved.entry.data != transaction:
            raise Unproven("the receipt is for another transaction")
        return saved

    def follow(self, slot: int = 0) -> Iterator[Entry]:
        """Yields every transaction from `slot` on, and waits for more at the end.

        Empty and invalid slots are proven too, so the validator can hold the log back but cannot
        leave anything out of it.
        """
        slots = Slots(self._cluster)
        while True:
            page = self._ask(f"/v1/log?from={slot}&proofs=true")
            proven = []
            with untrusted():
                for proof in page["proofs"]:
                    proven += slots.entries(slot, proof)
                    slot += 1
            yield from proven
            if not page["proofs"]:
                time.sleep(PAUSE_SECONDS)

    def _ask(self, path: str, body: bytes | None = None) -> dict:
        request = Request(self._address + path, body, {"Content-Type": "application/octet-stream"})
        if self._token:
            request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        deadline, trouble = time.monotonic() + self._timeout, None
        while (left := deadline - time.monotonic()) > 0:
            pause = PAUSE_SECONDS
            try:
                with urlopen(request, timeout=left, context=self._tls) as answer:
                    text = _read(answer, deadline)
            except HTTPError as error:
                trouble = str(error.code)
                with suppress(OSError, HTTPException):
                    trouble += f" {_read(error, deadline).decode(errors='replace')}"
                if error.code not in PASSING_STATUSES:
                    raise Refused(trouble) from None
                if (asked := error.headers.get("Retry-After", "")).isdecimal():
                    pause = float(asked)
            except (OSError, HTTPException) as error:
                trouble = error
            else:
                with untrusted():
                    return json.loads(text)
            time.sleep(min(pause, left))
        raise TimeoutError(f"no answer from {self._address} in {self._timeout} s: {trouble}")


def _read(answer: HTTPResponse | HTTPError, deadline: float) -> bytearray:
    """The body of an answer, which a liar could make endless in size or in time."""
    body = bytearray()
    while part := answer.read1(1 << 16):
        body += part
        require(len(body) <= MOST_ANSWER_BYTES, "the answer is too long")
        if time.monotonic() > deadline:
            raise TimeoutError("the answer takes too long")
    if answer.length:
        raise IncompleteRead(b"", answer.length)
    return body
