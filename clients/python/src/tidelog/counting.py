"""Passing over the copies of unsigned payments (rule E3), which only slots before the cut-over have."""

from collections.abc import Callable, Generator, Iterable, Iterator
from itertools import chain
from typing import Literal, NamedTuple

from .envelopes import Envelope
from .kinds import meaning
from .log import Scan
from .memos import Memos
from .proofs import Entry, Held
from .unsigned import LONGEST_LIFETIME, Deduplicator, UnsignedPayment, ValidCopy

# The most payments that a reader remembers, but for one page. That is about a gigabyte.
MOST_REMEMBERED = 8_000_000


class Meant(NamedTuple):
    """A transaction, the kind of its slot, and what it means there."""

    entry: Entry
    kind: int
    meaning: Envelope | UnsignedPayment | Literal["plain"]


def meanings(page: list[Held]) -> Iterator[Meant]:
    """The transactions of `page` that mean anything."""
    for kind, entries in page:
        yield from (Meant(it, kind, meant) for it in entries if (meant := meaning(kind, it.data)))


def first_copies(
    read: Scan, start: int, most: int = MOST_REMEMBERED, memos: Memos | None = None
) -> Iterator[Meant]:
    """All from slot `start` on but the copies that do not count. It remembers about `most` at the most."""
    while (full_at := (yield from _remembering(read, start, most, memos))) is not None:
        start = yield from _stretch(read, full_at, most, memos)


def _remembering(
    read: Scan, start: int, most: int, memos: Memos | None
) -> Generator[Meant, None, int | None]:
    """What counts up to the slot at which more than `most` payments are valid, which it returns.

    An earlier copy may lie before `start`. So before it judges a page, it reads back to where the
    validity of that page's payments begins.
    """
    seen, known_from, end = Deduplicator(), start, start
    for page in read(start, None):
        parsed = list(meanings(page))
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


def _stretch(read: Scan, start: int, most: int, memos: Memos | None) -> Generator[Meant, None, int]:
    """What counts in as many slots as have `most` payments. It returns the slot after them.

    Liars can make more payments valid at once than fit in memory. So this notes only those of the
    stretch, strikes the ones that have an earlier valid copy, and then reads the stretch again.
    """
    noted, begins, end = Deduplicator(), start, start
    for page in read(start, None):
        begins = _begins(meanings(page), begins)
        for present in _copies(page):
            noted.remember(present)
        end += len(page)
        if end > start and (not page or len(noted) > most or end >= start + LONGEST_LIFETIME):
            break
    for earlier in _look_back(read, begins, start, memos):
        noted.take(earlier)
    for page in read(start, end):
        yield from _judged(meanings(page), noted.take)
    return end


def _begins(parsed: Iterable[Meant], latest: int) -> int:
    """The first slot that it takes to judge these copies, or else `latest`."""
    starts = (it.valid_slots.start for at, it in _unsigned(parsed) if at in it.valid_slots)
    return min(chain(starts, [latest]))


def _judged(parsed: Iterable[Meant], counts: Callable[[ValidCopy], bool]) -> Iterator[Meant]:
    for it in parsed:
        if not isinstance(it.meaning, UnsignedPayment):
            yield it
        elif (valid := ValidCopy.of(it.entry.slot, it.meaning)) and counts(valid):
            yield it


def _look_back(read: Scan, first: int, end: int, memos: Memos | None) -> Iterator[ValidCopy]:
    def pages(slot: int, until: int) -> Iterator[tuple[list[ValidCopy], int]]:
        for page in read(slot, until):
            slot += len(page)
            yield _copies(page), slot

    if memos:
        return memos.look_back(pages, first, end)
    return chain.from_iterable(copies for copies, _ in pages(first, end))


def _copies(page: list[Held]) -> list[ValidCopy]:
    return [valid for it in _unsigned(meanings(page)) if (valid := ValidCopy.of(*it))]


def _unsigned(parsed: Iterable[Meant]) -> Iterator[tuple[int, UnsignedPayment]]:
    return ((at.slot, it) for at, _, it in parsed if isinstance(it, UnsignedPayment))
