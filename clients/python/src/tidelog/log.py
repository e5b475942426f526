"""Reading the log over HTTP, as it is or with each payment once."""

import time
from collections.abc import Callable, Iterator
from copy import copy
from functools import partial
from itertools import chain
from typing import Any, NamedTuple
from urllib.parse import urlencode

from .cluster import Cluster
from .payments import LONGEST_LIFETIME, Deduplicator, Payment, Status
from .proofs import Entry
from .reads import Slots
from .servers import PAUSE_SECONDS, Servers
from .topics import topic_page
from .untrusted import as_list

# An idle log looks the same as a validator that withholds it, so after this a reader asks the next.
IDLE_SECONDS = 5

# The entries of each slot from the first up to before the second, or for ever, some slots at a time.
Scan = Callable[[int, int | None], Iterator[list[list[Entry]]]]


class Counted(NamedTuple):
    """What counts: a plain transaction, or the first valid copy of a `payment`, whose `data` this is."""

    slot: int
    index: int  # type: ignore[assignment]
    data: bytes
    payment: Payment | None


def scan(
    cluster: Cluster, servers: Servers, topic: bytes | None, slot: int, until: int | None
) -> Iterator[list[list[Entry]]]:
    """A `Scan` of verified slots, of one `topic` or of everything."""

    def verified(first: int, answer: Any) -> list[list[Entry]]:
        if topic is None:
            slots = Slots(cluster)
            return [slots.entries(*it) for it in enumerate(as_list(answer["proofs"]), first)]
        found: list[list[Entry]] = []
        for page in as_list(answer["topic_pages"]):
            found += topic_page(cluster, first + len(found), topic, page)
        return found

    # Its moves from one validator to the next must not take the client's submissions along.
    servers = copy(servers)
    moved = changed = time.monotonic()
    while until is None or slot < until:
        query = {"from": slot, "proofs": "true"} | ({} if topic is None else {"topic": topic})
        if page := servers.ask(f"/v1/log?{urlencode(query)}", partial(verified, slot)):
            yield page if until is None else page[: until - slot]
            slot += len(page)
            moved = changed = time.monotonic()
            continue
        if until is not None and time.monotonic() > moved + servers.timeout:
            raise TimeoutError(f"no validator has served slot {slot} in {servers.timeout} s")
        if time.monotonic() > changed + IDLE_SECONDS:
            servers.leave(servers.choose({}))
            changed = time.monotonic()
        time.sleep(PAUSE_SECONDS)


def counted(read: Scan, start: int) -> Iterator[Counted]:
    """What counts from slot `start` on (rule E3).

    An earlier copy may lie before `start`. So before it judges a page, it reads back to where the
    validity of that page's payments begins.
    """
    seen, known_from, end = Deduplicator(), start, start
    for page in read(start, None):
        parsed = list(_parsed(page))
        begins = (it.valid_slots.start for at, it in parsed if it and at.slot in it.valid_slots)
        if (needed := min(begins, default=known_from)) < known_from:
            # Going at least twice as far each time keeps a liar from causing thousands of short reads.
            first = min(needed, max(0, 2 * known_from - start, end - LONGEST_LIFETIME))
            for earlier in read(first, known_from):
                for entry, payment in _parsed(earlier):
                    if payment:
                        seen.counts(entry.slot, payment)
            known_from = first
        for (slot, index, data), payment in parsed:
            if not payment or seen.counts(slot, payment):
                yield Counted(slot, index, payment.data if payment else data, payment)
        end += len(page)
        seen.forget_before(end)


def outcome(read: Scan, payment: Payment, end: int) -> Status:
    """What the slots before `end` say of `payment` (rule E4)."""
    valid = payment.valid_slots
    for page in read(valid.start, min(valid.stop, end)):
        for slot, index, data in chain.from_iterable(page):
            if data == payment.envelope:
                return Status("saved", slot, index)
    return Status("pending" if valid and end < valid.stop else "expired")


def _parsed(page: list[list[Entry]]) -> Iterator[tuple[Entry, Payment | None]]:
    return ((entry, Payment.parse(entry.data)) for entries in page for entry in entries)
