"""Reading the log at a gateway, page by page."""

import time
from base64 import b64decode
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime
from typing import Any, Literal, NamedTuple
from urllib.parse import urlencode

from .entries import Counted, warn_of_no_keys
from .envelopes import SignedPayment, Unreadable
from .errors import Refused
from .port import PAUSE_SECONDS, Port
from .times import in_rfc_3339, times_of
from .untrusted import Json

# A slot that no log reaches.
BEYOND_THE_LOG = 2**53 - 1
# How long a follower's request waits for the next entry.
WAIT_SECONDS = 5
# How often in a row a tail is offered to gateways that refuse it.
MOST_TRIES_WITH_TAIL = 8

Start = int | Literal["oldest", "latest"]


class _Page(NamedTuple):
    entries: list[Counted | Unreadable]
    next: int
    retrieved: int
    discarded: int | None
    tail: str | None
    no_view_keys: bool


class Pager:
    """One read. Its start is fixed once it has been made, though it is iterated later."""

    def __init__(
        self,
        port: Port,
        start: Start,
        topic: str | bytes | None,
        unsigned: bool,
        terms: Mapping[str, str | None],
        discarded: int | None,
        on_unreadable: Callable[[Unreadable], object],
    ):
        self._port, self._on_unreadable, self._has_warned = port, on_unreadable, False
        self._terms = {"topic": topic, **terms, "unsigned": "true" if unsigned else None}
        self._slot, self._first = start, _Page([], 0, 0, None, None, False)
        # It tells the gateway that this read holds nothing of what has been refuted.
        self._discarded = discarded
        # With this, any gateway can tell whether what this read has yielded is refuted later.
        self._tail: str | None = None
        if start == "latest":
            self._begin_at_latest()

    def read(self, current: bool, timeout: float) -> Iterator[Counted]:
        """Yields all up to the end, and waits `timeout` seconds for a gateway that gets no further."""
        yield from self._readable(self._first)
        if isinstance(self._slot, str):
            yield from self._readable(self._advance())
        # This page only proves the end, so no request lasts as long as the whole read.
        end = self._proven_end() if current else BEYOND_THE_LOG
        reached, stuck_since = int(self._slot), time.monotonic()
        while reached < end:
            page = self._advance()
            yield from self._readable(page)
            if not current:
                # Until a page reaches the end, `retrieved` is the word of a validator that may lie.
                end = min(end, page.retrieved)
            elif self._terms["until"] is not None and page.retrieved <= page.next < end:
                # The period may have ended just before the log's end was proven.
                end = min(end, self._proven_end())
            if page.next > reached:
                reached, stuck_since = page.next, time.monotonic()
            elif reached < end and time.monotonic() - stuck_since > timeout:
                raise TimeoutError(
                    f"the log has {end} slots, and for {timeout} s the gateway has got no "
                    f"further than slot {reached}; its mirrors or validators lag"
                )
            if not page.entries and reached < end:
                time.sleep(PAUSE_SECONDS)

    def follow(self, timeout: float) -> Iterator[Counted]:
        """Yields all that comes, with requests that the gateway answers within `timeout` seconds."""
        yield from self._readable(self._first)
        while True:
            wait = f"{min(WAIT_SECONDS, timeout / 2) * 1000:.0f}ms"
            yield from self._readable(self._advance(wait=wait))

    def _begin_at_latest(self) -> None:
        called, retries = datetime.now(UTC), list[None]()
        page = self._page({**self._terms, "from": "latest"}, lambda: retries.append(None))
        self._discarded = page.discarded
        if not retries:
            self._slot, self._first, self._tail = page.next, page, page.tail
            return
        # The log may have grown while the gateway was away, so this goes back to the call's time.
        slots = [page.next, *(it.slot for it in page.entries)]
        before = self._page({"from": BEYOND_THE_LOG, "until": in_rfc_3339(called)})
        self._slot = min(before.retrieved, *slots)

    def _advance(self, **more: str) -> _Page:
        page = self._checked_page({"from": self._slot, **self._terms, **more})
        self._slot = page.next
        # A gateway that has refuted nothing names no slot, and the next page may be another's.
        if page.discarded is not None:
            self._discarded = page.discarded
        return page

    def _checked_page(self, query: Mapping[str, object]) -> _Page:
        """A gateway of 0.4.0 refuses what the late check needs, and a balancer may have others."""
        late_check = {"discarded": self._discarded, "tail": self._tail}
        # The number of tries grows, so that no round robin keeps in step with them.
        for tries in range(2, MOST_TRIES_WITH_TAIL + 1):
            for _ in range(tries):
                try:
                    page = self._page({**query, **late_check})
                except Refused as refusal:
                    if all(f"no parameter `{it}`" not in refusal.detail for it in late_check):
                        raise
                else:
                    self._tail = page.tail
                    return page
            page = self._page(query)
            # Only a later gateway gives a tail, and that one would have compared this read's.
            if page.tail is None or self._tail is None:
                break
        # The tail is kept for the next gateway that can compare it.
        self._tail = self._tail or page.tail
        return page

    def _proven_end(self) -> int:
        return self._page({"from": BEYOND_THE_LOG, **self._terms, "current": "true"}).retrieved

    def _page(
        self, query: Mapping[str, object], on_retry: Callable[[], object] = lambda: None
    ) -> _Page:
        path = f"/v1/log?{urlencode({k: v for k, v in query.items() if v is not None})}"
        return self._port.ask(path, _page, on_retry=on_retry)

    def _readable(self, page: _Page) -> Iterator[Counted]:
        if page.no_view_keys and not self._has_warned:
            self._has_warned = True
            warn_of_no_keys(self._on_unreadable, "give the gateway your party's view.keys")
        for it in page.entries:
            if isinstance(it, Unreadable):
                self._on_unreadable(it)
            else:
                yield it


def _page(answer: Any) -> _Page:
    found = [*map(_entry, answer["entries"]), *map(_unreadable, answer.get("unreadable", []))]
    return _Page(
        sorted(found, key=lambda it: (it.slot, it.index)),
        answer["next"],
        answer["retrieved"],
        answer.get("discarded"),
        answer.get("tail"),
        answer.get("no_view_keys", False),
    )


def _entry(it: Json) -> Counted | Unreadable:
    data, payment = b64decode(it["data"]), None
    agreed, not_after = times_of(it).values()
    if "payer" in it:
        fields = it["payer"], it["key"].encode(), tuple(map(str.encode, it["topics"])), data
        disclosure = bytes.fromhex(it.get("disclosure", "")) or None
        payment = SignedPayment(
            *fields, account=it["account"], not_after=not_after, disclosure=disclosure
        )
    return Counted(it["slot"], it["index"], data, payment, agreed)


def _unreadable(it: Json) -> Counted | Unreadable:
    fields = it["payer"], it["account"], tuple(map(str.encode, it["topics"])), it["reason"]
    return Unreadable(it["slot"], it["index"], times_of(it)["time"], *fields)
