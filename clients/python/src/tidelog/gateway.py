"""Talking to the firm's own `tidelog gateway`, which is trusted, and verifies for its applications."""

import json
from base64 import b64decode
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from ssl import SSLContext
from typing import Any, Literal
from urllib.parse import quote, urlencode

from .cluster import Cluster
from .entries import Counted, warn_if_broken
from .envelopes import Envelope, Unreadable
from .errors import Refused
from .pager import BEYOND_THE_LOG, Pager, Start
from .port import Port
from .sealing import unseal
from .statements import is_whole
from .times import Time, in_rfc_3339, times_of
from .unsigned import UnsignedPayment
from .untrusted import Json

CHANGED_BY_HTTP = (
    "an idempotency key must have no ASCII control character, and no space at either end; "
    "HTTP trims such spaces, so the trimmed key may have been paid"
)
# The largest receipt or statement that a gateway verifies.
MOST_PROOF_BYTES = 16_000_000


def _in_header(key: str) -> bytes:
    """A gateway takes the quotes off a header that begins as a string of RFC 9651 does.

    So a key that begins so goes inside a display string, which can hold any text.
    """
    if not key.startswith(('"', '%"')):
        return key.encode()
    return b'%"' + b"".join(b"%%%02x" % byte for byte in key.encode()) + b'"'


def _one_topic(topic: object) -> str | bytes:
    """A URL would take any other value too, and make a topic of how that is printed."""
    if not isinstance(topic, str | bytes):
        raise TypeError(f"a topic is one string, and this is {topic!r}")
    return topic


def _any_topic(topic: object) -> str | bytes | None:
    return None if topic is None else _one_topic(topic)


@dataclass(frozen=True)
class Paid:
    """The position of a payment that counts, and the receipt to hand to its payee.

    `time` is that of its block, and `not_after` is the deadline that it has kept, if it had one.
    If it is sealed, only its payer and the parties in `readers` can read it. If it is `exposed`,
    its upload had begun before a charter changed the parties, so validators may have seen it as it was then.
    """

    slot: int
    index: int
    receipt: Json = field(repr=False)
    readers: tuple[str, ...] = field(default=(), kw_only=True, compare=False)
    time: datetime | None = field(default=None, kw_only=True, compare=False)
    not_after: datetime | None = field(default=None, kw_only=True, compare=False)
    exposed: bool = field(default=False, kw_only=True, compare=False)


@dataclass(frozen=True)
class Status:
    """What has become of a payment.

    Only a saved one has a position, and only a cancelled one a `reason`. Both have a receipt, whose
    `time` and `not_after` are as in `Paid`. So is `exposed`.
    """

    state: Literal["pending", "saved", "cancelled"]
    slot: int | None = None
    index: int | None = None
    receipt: Json | None = field(default=None, repr=False)
    reason: Literal["late", "cancellation"] | None = None
    time: datetime | None = field(default=None, kw_only=True, compare=False)
    not_after: datetime | None = field(default=None, kw_only=True, compare=False)
    exposed: bool = field(default=False, kw_only=True, compare=False)


def _status(answer: Any) -> Status:
    slot, index, receipt, reason = map(answer.get, ["slot", "index", "receipt", "reason"])
    state, exposed = answer["state"], answer.get("exposed", False)
    return Status(state, slot, index, receipt, reason, exposed=exposed, **times_of(answer))


def _path_of(key: str) -> str:
    """A proxy may rewrite a path, but passes a query on as it is."""
    return f"/v1/transactions?key={quote(key, safe='')}"


class Gateway:
    """A client of the gateway at `address`, which by default is that of `tidelog dev`.

    A call outlasts a restart of the gateway. It raises `TimeoutError` if there has been no answer for
    `timeout` seconds, and `Refused` if the request is wrong. A payment that is turned away after an
    attempt that may have arrived raises `TimeoutError` too. Threads may share a client.

    An address with no scheme takes HTTPS if `tls` is given. A `token` travels only over HTTPS or loopback.
    """

    def __init__(
        self,
        address: str = "http://127.0.0.1:7408",
        *,
        token: str | None = None,
        tls: SSLContext | None = None,
        timeout: float = 60,
    ):
        address = address if "://" in address else f"{'https' if tls else 'http'}://{address}"
        self._port, self._timeout = Port(address, token, tls, timeout), timeout
        self._has_deadlines = False

    def pay(
        self,
        key: str,
        data: bytes,
        *,
        to: Iterable[str] | str = (),
        topics: Iterable[str] = (),
        not_after: Time | None = None,
    ) -> Paid:
        """Waits until the payment is saved. Calling this again with the same key is safe.

        That holds for the retention that the charter states, which is 24 hours by default.
        With `not_after` it counts by that time or never. A retry with another deadline, or with none,
        is the same payment, and the first to be ordered holds.

        `to` names one party or several. Each is a topic too, but is refused unless it has an owner.

        It raises `Expired` if it was late or is cancelled, and `Refused` with the status 422 if the key
        was used for other data, or without one of these topics. A key has 1 to 255 bytes in UTF-8, no
        ASCII control character, and no space at either end. Any other is refused with the status 400.
        """
        # One string would pass for a list of its letters.
        if isinstance(topics, str | bytes):
            raise TypeError(f"topics are a list: write topics=[{topics!r}]")
        # Of a file or an iterator, a retry would send only what the last attempt has left.
        data = bytes(memoryview(data))
        if key != key.strip(" \t") or not {"\r", "\n", "\0"}.isdisjoint(key):
            raise Refused(400, CHANGED_BY_HTTP)
        self._refuse_if_paid_in_latin_1(key, data)
        query = [("to", _one_topic(it)) for it in ([to] if isinstance(to, str | bytes) else to)]
        query += [("topic", _one_topic(topic)) for topic in topics]
        path = "/v1/transactions?" + urlencode(query)

        def paid(answer: Any) -> Paid:
            readers = tuple(answer.get("readers", []))
            return Paid(
                answer["slot"],
                answer["index"],
                answer["receipt"],
                readers=readers,
                exposed=answer.get("exposed", False),
                **times_of(answer),
            )

        headers = {"Idempotency-Key": _in_header(key).decode("latin-1")}
        if (deadline := in_rfc_3339(not_after)) is not None:
            self._require_deadlines()
            headers["Tidelog-Not-After"] = deadline
        return self._port.ask(path.rstrip("?"), paid, data, headers, key=key)

    def cancel(self, key: str) -> Status:
        """Cancels `key` unless it is saved, also if the gateway does not know it yet.

        Only the state "cancelled" says that it pays nothing. While the log stands still the state is
        "pending": the gateway keeps the cancellation, and the payment may still be saved.
        """
        return self._port.ask(_path_of(key), _status, key=key, method="DELETE")

    def status(self, key: str) -> Status | None:
        """What has become of the payment with `key`, or None if the gateway knows no such key."""
        try:
            return self._port.ask(_path_of(key), _status, key=key)
        except Refused as refusal:
            if refusal.status == 404:
                return None
            raise

    def update(self, cluster: Cluster) -> Cluster:
        """`cluster` with the later handovers that the gateway has followed, each of them verified here."""
        path = f"/v1/handovers?after={cluster.epoch}"
        return self._port.ask(path, lambda answer: cluster.follow(answer["tables"]))

    def receipt(self, slot: int, index: int) -> Json:
        """The receipt of any position. It has a disclosure if the gateway can open its payment."""
        return self._port.ask(f"/v1/receipts/{slot:d}/{index:d}", dict)

    def statement(self, topic: str, since: Time, until: Time) -> str:
        """The text of a statement: all payments of `topic` with `since <= time < until`, and their proofs."""
        period = {"since": in_rfc_3339(since), "until": in_rfc_3339(until)}
        path = f"/v1/statements?{urlencode({'topic': _one_topic(topic), **period})}"
        return self._port.ask(path, str, parse=bytearray.decode, is_whole=is_whole)

    # `sealed` is off, and worth turning on, for the same reasons as the `--sealed` of `tidelog verify`.
    def verify(self, proof: Json | str, *, sealed: bool = False) -> list[Json]:
        """What `tidelog verify --json` prints of a receipt, or of the text of a statement.

        The last item is the verdict. A statement's payments come before it. A proof that does not hold
        raises `Refused` with the status 422, and so does one that stays sealed, unless `sealed` is set.
        """
        text = (proof if isinstance(proof, str) else json.dumps(proof)).encode()
        if len(text) > MOST_PROOF_BYTES:
            raise Refused(413, f"a gateway verifies up to {MOST_PROOF_BYTES:,} bytes")
        return self._port.ask(
            "/v1/verify?sealed=true" if sealed else "/v1/verify",
            lambda lines: [*map(json.loads, lines)],
            text,
            parse=bytearray.splitlines,
        )

    # `unsigned` is off, and worth turning on, for the same reasons as in `Client.entries`.
    # `current` gains a read that cannot be stale. Off because it takes about as long as saving, and
    # a slow validator refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in
    # third-slow-16. Its latency was not measured. Turn it on to conclude that something is not in
    # the log. See journal/decisions/reading/read-barriers.md.
    def read(
        self,
        slot: Start = 0,
        *,
        topic: str | None = None,
        payer: str | None = None,
        since: Time | None = None,
        until: Time | None = None,
        current: bool = False,
        unsigned: bool = False,
        discarded: int | None = None,
        on_unreadable: Callable[[Unreadable], object] = warn_if_broken,
    ) -> Iterator[Counted]:
        """Yields each payment once, with its payer, from `slot` to the end of what the gateway can read now.

        The slot "oldest" is the first. "latest" is after all that was saved before this call, which then
        asks the gateway before it returns.
        With `payer` it yields only what that payer has signed.

        A `current` read covers all that was saved before it began. An `unsigned` one also yields plain
        transactions, and the payments from before 0.3.0. Any other is refused if it begins there.

        With `since` and `until` it yields only those with `since <= time < until`, and all of them if
        `until` has passed. That is refused if the log has no time there.

        A sealed payment that the gateway cannot open is not yielded, and goes to `on_unreadable`.

        A read by topic raises `Misled` if its signers turn out to have lied about what it has yielded.
        Once you have discarded that, give the error's `slot` as `discarded` to every later read.
        """
        terms = {"payer": payer, "since": in_rfc_3339(since), "until": in_rfc_3339(until)}
        pager = Pager(
            self._port, slot, _any_topic(topic), unsigned, terms, discarded, on_unreadable
        )
        return pager.read(current, self._timeout)

    def follow(
        self,
        slot: Start = 0,
        *,
        topic: str | None = None,
        payer: str | None = None,
        since: Time | None = None,
        unsigned: bool = False,
        discarded: int | None = None,
        on_unreadable: Callable[[Unreadable], object] = warn_if_broken,
    ) -> Iterator[Counted]:
        """Yields the same from `slot` on, and waits for more at the end."""
        terms = {"payer": payer, "since": in_rfc_3339(since)}
        pager = Pager(
            self._port, slot, _any_topic(topic), unsigned, terms, discarded, on_unreadable
        )
        return pager.follow(self._timeout)

    def _require_deadlines(self) -> None:
        """A gateway that does not know the header would ignore it, and pay however late."""
        try:
            self._has_deadlines = self._has_deadlines or self._port.ask(
                "/openapi.json", lambda text: b"Tidelog-Not-After" in text, parse=bytes
            )
        except Refused:
            # A proxy may pass only the paths of payments.
            return
        if not self._has_deadlines:
            raise Refused(
                400, "this gateway knows no deadlines; upgrade it, or give no `not_after`"
            )

    def _refuse_if_paid_in_latin_1(self, key: str, data: bytes) -> None:
        """Earlier versions sent a key in Latin-1, and so paid "Ã©" under the key "é"."""
        try:
            other = key.encode("latin-1").decode()
        except UnicodeError:
            return
        if other == key or self.status(key) or not (earlier := self.status(other)):
            return
        # Without a receipt its data is unknown.
        transaction = b64decode(earlier.receipt["transaction"]) if earlier.receipt else b""
        payment = Envelope.parse(transaction) or UnsignedPayment.parse(transaction)
        if earlier.receipt and isinstance(payment, Envelope) and payment.sealed:
            payment = self._opened(payment, earlier.receipt)
        if earlier.state in ("pending", "saved") and (not payment or payment.data == data):
            raise Refused(
                409,
                f"an earlier version of this package may have paid this under the key {other!r}; "
                "if so, use that key, and if not, a new one",
            )

    def _opened(self, sealed: Envelope, receipt: Json) -> Envelope | None:
        """What is in the gateway's own `receipt`, which always has its batch's header."""
        cluster = self._port.ask(f"/v1/handovers?after={BEYOND_THE_LOG}", lambda it: it["cluster"])
        [proof] = receipt["proof"].values()
        account = proof["order"]["header"]["part"]["payer"]["account"]
        disclosure = bytes.fromhex(receipt.get("disclosure", ""))
        return unseal(bytes.fromhex(cluster), account, sealed, disclosure)
