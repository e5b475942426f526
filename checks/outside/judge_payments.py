"""Holds a record against what is promised of payments, gateways and exports.

The promises are G13 and G14 of docs/guarantees.md, the four of docs/gateway.md, and those of
docs/export.md. From the bytes of the final log alone, the judge works out which copies count. All
that a gateway or a table has said must agree with that. Promises are functions as in `judge`.
"""

from bisect import bisect_left
from collections import defaultdict
from functools import cache
from itertools import accumulate
from types import SimpleNamespace as Copy

from envelopes import decode
from record import Event, fingerprint, id_of, line_of

FINAL = ("saved", "expired")
# What a liar's batch has at an index without a transaction.
NOTHING = id_of(b"")


class Books:
    """A record, with the copies of each payment and the answers about each key."""

    def __init__(self, events: list[Event]):
        self._events = defaultdict(list)
        for it in events:
            self._events[it.kind].append(it)
        self.log = {it.slot: it.ids for it in self["log"]}
        self.asked_for = {(it.gateway, it.key): it for it in self["paying"]}
        self.answers = defaultdict(list)
        for it in self["answer"]:
            self.answers[it.gateway, it.key].append(it)

        forged, counted = {it.id for it in self["forged"]}, set()
        owners = {(it.key.encode(), it.data): name for name, it in self.asked_for.items()}
        self.at, self.copies, self.ownerless = {}, defaultdict(list), []
        for it in sorted(self["envelope"], key=lambda it: (it.slot, it.index)):
            transaction = bytes.fromhex(it.bytes)
            if envelope := decode(transaction):
                id, valid = id_of(transaction), envelope.is_valid_in(it.slot)
                copy = Copy(position=[it.slot, it.index], id=id, envelope=envelope, valid=valid)
                copy.counts = valid and id not in counted
                counted |= {id} if valid else set()
                self.at[it.slot, it.index] = copy
                if id not in forged:
                    owner = owners.get((envelope.key, id_of(envelope.data)))
                    (self.copies[owner] if owner else self.ownerless).append(copy)
        self.view = cache(self._view)

    def __getitem__(self, kind: str) -> list[Event]:
        return self._events[kind]

    def said(self, state: str) -> list[Event]:
        return [it for it in self["answer"] if it.state == state]

    def _view(self, topic: str | None, as_rows: bool) -> tuple[list[int], list[str]]:
        """The slots in which such a reader must see something, and the fingerprint of that."""
        lines = defaultdict(list)
        for slot, index in self.at if topic else self._positions():
            if not (copy := self.at.get((slot, index))):
                lines[slot].append(line_of(index, self.log[slot][index], None if as_rows else []))
            elif copy.counts and (not topic or topic.encode() in copy.envelope.topics):
                expiry, _, key, topics, data = copy.envelope
                row = [key.hex(), [it.hex() for it in topics], expiry]
                lines[slot].append(line_of(index, id_of(data), row if as_rows else _text(topics)))
        return list(lines), [fingerprint(it) for it in lines.values()]

    def _positions(self):
        for slot, ids in sorted(self.log.items()):
            yield from ((slot, index) for index, id in enumerate(ids) if id != NOTHING)

    def census(self) -> str:
        """How much of what is hard really happened."""
        copies = self.at.values()
        keys = {state: {(it.gateway, it.key) for it in self.said(state)} for state in FINAL}
        return (
            f"{len(keys['saved']):,} keys saved, {len(keys['expired']):,} expired; in the log, "
            f"{sum(it.valid and not it.counts for it in copies):,} repeated copies and "
            f"{sum(not it.valid for it in copies):,} that are not valid"
        )


def _text(topics: tuple[bytes, ...]) -> list[str]:
    """A gateway's own topic is no text, and is not shown."""
    return [it.decode() for it in topics if it.decode(errors="ignore").encode() == it]


def unless(holds: bool, event: Event, wrong: str) -> str | None:
    who = getattr(event, "who", None) or f"gateway {event.gateway}, key {event.key},"
    return None if holds else f"{who} at {event.t:.3f}: {wrong}"


def one_envelope(books):
    """P1 a key makes one envelope at most, of what the application sent"""
    for name, copies in books.copies.items():
        it, ids = books.asked_for[name], {copy.id for copy in copies}
        yield unless(len(ids) == 1, it, f"it made {len(ids)} envelopes")
        yield unless(_text(copies[0].envelope.topics) == it.topics, it, "it has other topics")
    yield from (f"nobody asked for the payment at {it.position}" for it in books.ownerless)


def other_data_is_refused(books):
    """P1 a key is refused with other data, and only then"""
    for it in books["answer"]:
        if it.other or it.state == "conflict":
            yield unless(it.other and it.state == "conflict", it, f"the answer is {it.state}")


def finishes(books):
    """P2 all that was taken on or insisted on gets an outcome"""
    gave_up = {(it.gateway, it.key) for it in books["gave_up"]}
    for name, it in books.asked_for.items():
        states = {answer.state for answer in books.answers[name]}
        never_taken = name in gave_up and states == {"unknown"}
        yield unless(never_taken or bool(states & {*FINAL}), it, f"it is only {states}")


def is_final(books):
    """P3 an answer is final, byte for byte, and no key is forgotten"""
    for answers in books.answers.values():
        answers = [it for it in answers if not it.other]
        known = next((it for it in answers if it.state != "unknown"), None)
        final = next((it for it in answers if it.state in FINAL), None)
        bodies = {}
        for it in answers:
            if it.state == "unknown":
                yield unless(not known or known.t > it.asked, it, "it has forgotten the key")
            elif it.state == "pending":
                yield unless(not final or final.t > it.asked, it, "it is pending again")
            else:
                same = final and _outcome(it) == _outcome(final)
                yield unless(bool(same), it, f"{_outcome(it)}, after {final and _outcome(final)}")
            if body := getattr(it, "body", None):
                yield unless(bodies.setdefault(it.by, body) == body, it, "its bytes have changed")


def _outcome(answer: Event) -> tuple:
    return answer.state, getattr(answer, "position", None)


def saved_counts(books):
    """P3 "saved" names a valid copy, and has a true receipt for it"""
    for it in books.said("saved"):
        copies = books.copies.get((it.gateway, it.key), [])
        copy = next((copy for copy in copies if copy.position == it.position), None)
        yield unless(bool(copy and copy.valid), it, f"no valid copy is at {it.position}")
        if copy and it.by != "stream":
            yield unless(it.proven == [*copy.position, copy.id], it, f"it proves {it.proven}")


def saved_is_first(books):
    """P3 of several copies, "saved" names the one that counts"""
    # That is not promised if somebody else puts a copy first, but the forger only copies the log.
    for it in books.said("saved"):
        copies = books.copies.get((it.gateway, it.key), [])
        if len(copies) > 1:
            counts = [copy.position for copy in copies if copy.counts]
            yield unless(counts == [it.position], it, f"{it.position}, but it counts at {counts}")


def never_is_never(books):
    """G13 P3 what has expired has no valid copy, and can get none"""
    for it in books.said("expired"):
        copies = books.copies.get((it.gateway, it.key), [])
        yield unless(not any(copy.valid for copy in copies), it, "it has expired, and counts")
        over = all(copy.envelope.expiry < max(books.log) for copy in copies)
        yield unless(over, it, "it has expired, and could still count")


def receipts_show_that_it_counts(books):
    """G13 `tidelog verify` passes no copy that is not valid"""
    for it in books["verified"]:
        copy = books.at.get(tuple(it.position))
        yield None if not copy or copy.valid else f"it passed the copy at {it.position}"


def _shown(books, as_rows: bool, by_topic: bool | None = None):
    for it in books["shown"]:
        if as_rows != it.who.startswith("gateway") and by_topic in (None, bool(it.topic)):
            slots, contents = books.view(it.topic, as_rows)
            part = slice(bisect_left(slots, it.first), bisect_left(slots, it.next))
            true = dict(zip(map(str, slots[part]), contents[part], strict=True))
            wrong = sorted({int(slot) for slot, _ in true.items() ^ it.slots.items()})
            yield unless(not wrong, it, f"topic {it.topic} from {it.first} differs in {wrong[:5]}")
            yield from [] if it.in_order else [unless(False, it, "its slots are out of order")]


def read_once(books):
    """G13 P4 a read has each payment where it counts, wherever it starts"""
    return _shown(books, as_rows=False, by_topic=False)


def topic_is_complete(books):
    """G14 P4 a read by topic has all that counts under it, and no more"""
    return _shown(books, as_rows=False, by_topic=True)


def table_is_the_log(books):
    """export: at every moment, a table is the log up to its position"""
    return _shown(books, as_rows=True)


def current_covers(books):
    """G4 P4 a current read, and a finished export, have all that was saved"""
    saved = [(it.t, it.slot) for it in books["saved"] if it.proven]
    saved = sorted(saved + [(it.t, it.position[0]) for it in books.said("saved")])
    highest = [-1, *accumulate((slot for _, slot in saved), max)]
    for it in books["shown"]:
        if it.covers is not None:
            slot = highest[bisect_left(saved, (it.asked,))]
            yield unless(it.covers > slot, it, f"{it.covers} slots, but {slot} was saved")


def go_on(books):
    """gateways fail over, readers catch up, and none ends by itself"""
    yield from (None for _ in books["failed_over"])
    yield from (unless(False, it, it.why) for it in books["missed"])


PROMISES = [
    one_envelope,
    other_data_is_refused,
    finishes,
    is_final,
    saved_counts,
    saved_is_first,
    never_is_never,
    receipts_show_that_it_counts,
    read_once,
    topic_is_complete,
    table_is_the_log,
    current_covers,
    go_on,
]
