"""Reading the slots before a reader's start, in which a payment may have an earlier copy (rule E3).

One tiny payment can have a validity that began 32,768 slots ago, which is gigabytes of the log or of a
busy topic. But all its copies are listed under its cohort. So a reader breaks off a look back that turns
out too long, and reads only the cohort of such a straggler. It goes through a straggler's slots whole
only once the proofs for earlier ones have cost as much, or where its signers have not got to.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256

from .errors import Refused, Unproven
from .memos import Memo, Memos
from .payments import LONGEST_LIFETIME, Payment
from .proofs import Entry

# How much a reader downloads in one look back for a few payments.
LOOK_BACK_BYTES = 64_000_000
# A look is judged by its first pages, once they have this part of the bytes that it may take.
SAMPLE = 32
# About what the proof of a topic takes for one slot.
PROOF_BYTES = 512


@dataclass(frozen=True)
class Source:
    """What a reader reads: one `topic`, or with None the whole log."""

    # The entries of a topic in each slot from the first up to before the second, or for ever, some slots
    # at a time. While a scan that goes on for ever waits at the end of the log, it yields no slots.
    scan: Callable[[bytes | None, int, int | None], Iterator[list[list[Entry]]]]
    topic: bytes | None = None
    memos: Memos | None = None
    look_back_bytes: int = LOOK_BACK_BYTES

    def read(self, first: int, until: int | None) -> Iterator[list[list[Entry]]]:
        return self.scan(self.topic, first, until)


class Past:
    """How far back a reader that began at `start` knows the log."""

    def __init__(self, source: Source, start: int):
        self._source, self._start = source, start
        # All copies from here on are known.
        self._known = start
        # Of these cohorts, all earlier ones too.
        self._cohorts = set[bytes]()
        # What their proofs have cost, and what a slot costs whole, going by the looks that were broken off.
        self._proof_bytes, self._slot_bytes = 0, 1
        # A payment whose validity begins before this is a straggler.
        self._near = 0

    def look(self, payments: Iterable[Payment], unjudged: int) -> Iterator[Memo]:
        """What else it takes to judge valid copies of `payments`, from slot `unjudged` on."""
        starts = ((it.valid_slots.start, it.cohort) for it in payments)
        needs = sorted({it for it in starts if it[0] < self._known})
        while needs := [it for it in needs if it[0] < self._known and it[1] not in self._cohorts]:
            # Going at least twice as far each time keeps a liar from causing thousands of short reads.
            doubled = max(0, 2 * self._known - self._start, unjudged - LONGEST_LIFETIME)
            if near := [need for need, _ in needs if need >= self._near]:
                yield from self._affordable(min(near[0], max(doubled, self._near)), unjudged)
            # The nearest comes first, since reading its slots whole shortens the looks for the others.
            elif self._proof_bytes // self._slot_bytes >= self._known - needs[-1][0]:
                yield from self._all(min(needs[-1][0], doubled), unjudged)
            else:
                yield from self._cohort(*needs[-1], doubled, unjudged)

    def _all(self, first: int, unjudged: int) -> Iterator[Memo]:
        yield from self._memos(self._source.topic, first, unjudged)
        self._known = first

    def _affordable(self, first: int, unjudged: int) -> Iterator[Memo]:
        """The same, unless that is on its way to more bytes than a look back may take."""
        most, size = self._source.look_back_bytes, 0
        for memo in self._memos(self._source.topic, first, unjudged):
            yield memo
            size, slots = size + memo.size, memo.end - first
            if size > most // SAMPLE and memo.end < self._known:
                if (affordable := most * slots // size) < self._known - first:
                    self._near = self._known - affordable // 2
                    self._slot_bytes = max(self._slot_bytes, size // slots)
                    return
        self._known = first

    def _cohort(self, first: int, cohort: bytes, doubled: int, unjudged: int) -> Iterator[Memo]:
        # A reader of the whole log must get on without signers.
        with suppress(*(TimeoutError, Refused, Unproven) if self._source.topic is None else ()):
            for memo in self._memos(cohort, first, unjudged):
                yield memo
                self._proof_bytes += PROOF_BYTES * (memo.end - first)
                first = memo.end
        if first < self._known:
            yield from self._all(min(first, doubled), unjudged)
        self._cohorts.add(cohort)

    def _memos(self, topic: bytes | None, slot: int, unjudged: int) -> Iterator[Memo]:
        """Those of `topic` from `slot` up to what is known. It downloads the slots of which none is kept."""
        kept = self._source.memos
        while slot < self._known:
            found = kept.find(topic, slot, unjudged) if kept else self._known
            if isinstance(found, Memo):
                yield found
                slot = found.end
                continue
            for page in self._source.scan(topic, slot, min(found, self._known)):
                memo = _memo(slot, page)
                if kept:
                    kept.keep(topic, memo)
                yield memo
                slot = memo.end


def _memo(first: int, page: list[list[Entry]]) -> Memo:
    entries = [entry for entries in page for entry in entries]
    copies = ((entry.slot, Payment.parse(entry.data)) for entry in entries)
    valid = (it for slot, it in copies if it and slot in it.valid_slots)
    payments = [(sha256(it.envelope).digest(), it.expiry) for it in valid]
    return Memo(first, first + len(page), payments, sum(len(it.data) for it in entries))
