"""Reading the log over HTTP, as it is or with each payment once."""

import time
from collections.abc import Callable, Generator, Iterable, Iterator
from copy import copy
from functools import partial
from itertools import chain
from typing import Any, NamedTuple
from urllib.parse import urlencode

from .cluster import Cluster
from .memos import Memos
from .payments import LONGEST_LIFETIME, Deduplicator, Payment, Status, ValidCopy
from .proofs import Entry
from .reads import Slots
from .servers import PAUSE_SECONDS, Servers
from .topics import topic_page
from .untrusted import as_list

# An idle log looks the same as a validator that withholds it, so after this a reader asks the next.
IDLE_SECONDS = 5
# A liar could draw a read out with one true slot every few seconds. So after this another validator
# gets a turn, and keeps it if it has the next slot.
TURN_SECONDS = 10
# The most payments that a reader remembers, but for one page. That is about a gigabyte.
MOST_REMEMBERED = 8_000_000
# A page is cut after the batch that takes it past this many entries, as an honest one is by then. A liar's
# could hold many true batches of tiny transactions, each of which takes 30 times its bytes in memory.
PAGE_ENTRIES = 200_000

# The entries of each slot from the first up to before the second, or for ever, some slots at a time.
# While a scan that goes on for ever waits at the end of the log, it yields no slots.
Scan = Callable[[int, int | None], Iterator[list[list[Entry]]]]
Parsed = Iterable[tuple[Entry, Payment | None]]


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
        found: list[list[Entry]] = []
        if topic is None:
            slots, count = Slots(cluster), 0
            for slot, proof in enumerate(as_list(answer["proofs"]), first):
                found.append(slots.entries(slot, proof))
                if (count := count + len(found[-1])) > PAGE_ENTRIES:
                    break
            return found
        for page in as_list(answer["topic_pages"]):
            found += topic_page(cluster, first + len(found), topic, page)
        return found

    # Its moves from one validator to the next must not take the client's submissions along.
    servers = copy(servers)
    moved = changed = turned = time.monotonic()
    is_idle = False
    while until is None or slot < until:
        before = servers.choose({})
        if is_turn := time.monotonic() > turned + TURN_SECONDS:
            servers.turn_to_any_other()
            turned = time.monotonic()
        elif is_idle:
            servers.leave(before)
            changed = time.monotonic()
        asked = servers.choose({})
        query = {"from": slot, "proofs": "true"} | ({} if topic is None else {"topic": topic})
        path = f"/v1/log?{urlencode(query)}"
        # The slots before `until` exist, so one that has had none of them for a while has failed.
        fallback = None if is_idle and until is not None else before
        page = servers.ask(path, partial(verified, slot), large=True, fallback=fallback)
        if is_turn and not page:
            servers.turn_to(before)
        if is_turn and servers.choose({}) != asked:
            # The time that another has wasted is not taken from this one's turn.
            turned = time.monotonic()
        # A turn that brought nothing is not held against the one from before.
        may_leave = is_idle or not is_turn
        is_idle = not page and may_leave and time.monotonic() > changed + IDLE_SECONDS
        if page:
            yield page if until is None else page[: until - slot]
            slot += len(page)
            moved = changed = time.monotonic()
            continue
        if until is None:
            yield []
        elif time.monotonic() > moved + servers.timeout:
            raise TimeoutError(f"no validator has served slot {slot} in {servers.timeout} s")
        time.sleep(PAUSE_SECONDS)


def counted(
    read: Scan, start: int, most: int = MOST_REMEMBERED, memos: Memos | None = None
) -> Iterator[Counted]:
    """What counts from slot `start` on (rule E3), remembering about `most` payments at the most."""
    while (full_at := (yield from _remembering(read, start, most, memos))) is not None:
        start = yield from _stretch(read, full_at, most, memos)


def _remembering(
    read: Scan, start: int, most: int, memos: Memos | None
) -> Generator[Counted, None, int | None]:
    """What counts up to the slot at which more than `most` payments are valid, which it returns.

    An earlier copy may lie before `start`. So before it judges a page, it reads back to where the
    validity of that page's payments begins.
    """
    seen, known_from, end = Deduplicator(), start, start
    for page in read(start, None):
        parsed = list(_parsed(page))
        if (needed := _begins(parsed, known_from)) < known_from:
            # Going at least twice as far each time keeps a liar from causing thousands of short reads.
            first = min(needed, max(0, 2 * known_from - start, end - LONGEST_LIFETIME))
            for earlier in _look_back(read, first, known_from, memos):
                if earlier.expiry >= end and seen.remember(earlier) and len(seen) > most:
                    return end
            known_from = first
        yield from _judged(parsed, seen.remember)
        end += len(page)
        seen.forget_before(end)
        if len(seen) > most:
            return end
    return None


def _stretch(
    read: Scan, start: int, most: int, memos: Memos | None
) -> Generator[Counted, None, int]:
    """What counts in as many slots as have `most` payments. It returns the slot after them.

    Liars can make more payments valid at once than fit in memory. So this notes only those of the
    stretch, strikes the ones that have an earlier valid copy, and then reads the stretch again.
    """
    noted, begins, end = Deduplicator(), start, start
    for page in read(start, None):
        begins = _begins(_parsed(page), begins)
        for present in _copies(page):
            noted.remember(present)
        end += len(page)
        if end > start and (not page or len(noted) > most or end >= start + LONGEST_LIFETIME):
            break
    for earlier in _look_back(read, begins, start, memos):
        noted.take(earlier)
    for page in read(start, end):
        yield from _judged(_parsed(page), noted.take)
    return end


def _begins(parsed: Parsed, latest: int) -> int:
    """The first slot that it takes to judge these copies, or else `latest`."""
    starts = (it.valid_slots.start for at, it in parsed if it and at.slot in it.valid_slots)
    return min(chain(starts, [latest]))


def _judged(parsed: Parsed, counts: Callable[[ValidCopy], bool]) -> Iterator[Counted]:
    for (slot, index, data), payment in parsed:
        if not payment or ((valid := ValidCopy.of(slot, payment)) and counts(valid)):
            yield Counted(slot, index, payment.data if payment else data, payment)


def _look_back(read: Scan, first: int, end: int, memos: Memos | None) -> Iterator[ValidCopy]:
    def pages(slot: int, until: int) -> Iterator[tuple[list[ValidCopy], int]]:
        for page in read(slot, until):
            slot += len(page)
            yield _copies(page), slot

    if memos:
        return memos.look_back(pages, first, end)
    return chain.from_iterable(copies for copies, _ in pages(first, end))


def _copies(page: list[list[Entry]]) -> list[ValidCopy]:
    return [valid for at, it in _parsed(page) if it and (valid := ValidCopy.of(at.slot, it))]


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
