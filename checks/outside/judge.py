"""Holds a record against the promises of docs/guarantees.md.

Each promise is a function that yields, for every case that it looks at, what is wrong with it or
None. A promise with no cases has not been tested, and does not pass.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

import judge_payments
from founding import BUDGET_MB
from record import Event, fingerprint, id_of

NEVER = float("inf")
# Ample for this light load, and then the worst that client-port.md allows strangers and one client.
MEMORY_MB = 250 + 600 + 850


class History:
    """A record, without what liars merely said."""

    def __init__(self, events: list[Event]):
        self.liars = {it.node: it.t for it in reversed(events) if it.kind == "liar"}
        self._events = defaultdict(list)
        for it in events:
            # An answer that arrives after the first lie may be one.
            honest = it.t < self.liars.get(getattr(it, "node", None), NEVER)
            if honest or getattr(it, "proven", False) or it.kind in ("sent", "log", "envelope"):
                self._events[it.kind].append(it)

        self.log = {it.slot: it.ids for it in self["log"]}
        self.copies = Counter(id for ids in self.log.values() for id in ids)
        self.sendings = defaultdict(list)
        for it in self["sent"]:
            for id in it.ids:
                self.sendings[id].append(it)

    def __getitem__(self, kind: str) -> list[Event]:
        return self._events[kind]

    def at_honest(self, kind: str):
        """Each id in such events, with the event, at validators that never lied."""
        return ((id, it) for it in self[kind] if it.node not in self.liars for id in it.ids)

    def forgot(self, node: int, since: float, until: float = NEVER) -> int:
        return sum(it.node == node and since <= it.t <= until for it in self["forgot"])


def unless(holds: bool, event: Event, wrong: str) -> str | None:
    return None if holds else f"validator {event.node} at {event.t:.3f}: {wrong}"


def saved_stays(history):
    """G1 what was saved is at its position in the end"""
    for it in history["saved"]:
        found = history.log.get(it.slot, [])[it.index : it.index + len(it.ids)]
        yield unless(found == it.ids, it, f"{it.ids[0]} is not at {it.slot}.{it.index}")


def one_log(history):
    """G2 G3 all reads agree on every slot, empty or not"""
    known = {slot: fingerprint(ids) for slot, ids in history.log.items()}
    for it in history["read"]:
        for slot in range(it.first, it.next):
            served = it.slots.get(str(slot))
            yield unless(known.setdefault(slot, served) == served, it, f"slot {slot} differs")


def only_the_prefix(history):
    """G4 a read ends within the retrieved prefix, which only grows"""
    earlier = {}
    for it in history["read"]:
        if it.t >= history.liars.get(it.node, NEVER):
            continue
        yield unless(it.next <= max(it.retrieved, it.first), it, "it served beyond its prefix")
        before = earlier.get(it.node)
        if before and before.t < it.asked and not history.forgot(it.node, before.asked, it.t):
            shrank = f"its prefix shrank from {before.retrieved} to {it.retrieved}"
            yield unless(before.retrieved <= it.retrieved, it, shrank)
        if not it.proven:
            earlier[it.node] = it


def never_stale(history):
    """G4 a current read covers all that was saved before it"""
    times = [it.t for it in history["saved"]]
    highest = [-1, *accumulate((it.slot for it in history["saved"]), max)]
    for it in history["read"]:
        if it.current:
            saved = highest[bisect_left(times, it.asked)]
            yield unless(it.retrieved > saved, it, f"{it.retrieved} slots, but {saved} was saved")


def submitted_is_saved(history):
    """G5 who keeps asking an honest validator gets a receipt"""
    answered = {id: it.t for id, it in history.at_honest("saved")}
    for id, it in history.at_honest("sent"):
        if it.insists and it is history.sendings[id][-1]:
            yield unless(answered.get(id, 0) >= it.t, it, f"{id} was never saved")


def accepted_is_ordered(history):
    """G6 what was accepted gets into the log, with no retry"""
    for id, it in history.at_honest("accepted"):
        excused = id not in history.copies and history.forgot(it.node, history.sendings[id][0].t)
        yield unless(id in history.copies or excused, it, f"{id} was accepted and lost")


def refused_is_not(history):
    """G7 what was refused is not in the log"""
    refusals = Counter(id for id, _ in history.at_honest("refused"))
    for id, count in refusals.items():
        sendings = history.sendings[id]
        if count == len(sendings):
            yield unless(id not in history.copies, sendings[0], f"{id} was refused and ordered")


def retry_is_safe(history):
    """G8 a retry gets the same position"""
    positions = {}
    for id, it in history.at_honest("saved"):
        sendings = history.sendings[id]
        if len(sendings) > 1 and not history.forgot(it.node, sendings[0].t, it.t):
            position = it.slot, it.index
            first = positions.setdefault(id, position)
            yield unless(first == position, it, f"{id} was saved at {first} and at {position}")


def no_repeats(history):
    """G8 nothing is in the log twice, unless resent to a lost disk"""
    for id, copies in history.copies.items():
        sendings = history.sendings.get(id)
        if sendings and (first := sendings[0]).node not in history.liars:
            allowed = 1 + history.forgot(first.node, first.t, sendings[-1].t + 1)
            yield unless(
                copies <= min(allowed, len(sendings)), first, f"{id} is there {copies} times"
            )


def nothing_invented(history):
    """G9 until somebody lies, the log holds only what was sent"""
    first_lie = min(history.liars.values(), default=NEVER)
    end = max((it.slot for it in history["saved"] if it.t < first_lie), default=-1)
    # `judge_payments` knows who made these.
    envelopes = {id_of(bytes.fromhex(it.bytes)) for it in history["envelope"]}
    for it in history["log"]:
        if it.slot <= end:
            known = all(id in history.sendings or id in envelopes for id in it.ids)
            yield unless(known, it, f"slot {it.slot} holds what nobody sent")


def proofs_hold(history):
    """G1 G4 an honest validator's receipts and proofs verify"""
    yield from (None for it in history["saved"] + history["read"] if it.proven)
    yield from (unless(False, it, it.why) for it in history["unproven"])


def heals(history):
    """G10 the log goes on, and all vote and serve the whole log again"""
    yield from (unless(False, it, it.why) for it in history["failed"])
    statuses = {it.node: it for it in history["status"] if it.node not in history.liars}
    yield from (unless(it.state == "voting", it, f"it ends {it.state}") for it in statuses.values())


def admits_loss(history):
    """G10 status says "restored" only once the lost prefix is back"""
    longest = Counter()
    for it in history["status"]:
        if it.state == "voting" and not it.unrestored_slots:
            short = f"it has {it.retrieved} of the {longest[it.node]} slots that it once had"
            yield unless(it.retrieved >= longest[it.node], it, short)
        longest[it.node] = max(longest[it.node], it.retrieved)


def bounded(history):
    """G11 the chunk store and the memory stay within their bounds"""
    for it in history["held"]:
        yield unless(it.chunks <= BUDGET_MB * 10**6, it, f"its folder has {it.chunks} bytes")
        yield unless(it.memory <= MEMORY_MB * 10**6, it, f"it takes {it.memory} bytes of memory")
    for it in history["status"]:
        yield unless(it.chunk_store_bytes <= BUDGET_MB * 10**6, it, f"{it.chunk_store_bytes} bytes")


def no_false_charge(history):
    """G12 only liars, and those who lost a disk, are accused"""
    for it in history["status"]:
        for node in it.accused:
            guilty = node in history.liars or history.forgot(node, 0, it.t)
            yield unless(guilty, it, f"it accuses validator {node}")
        yield None


PROMISES = [
    saved_stays,
    proofs_hold,
    one_log,
    only_the_prefix,
    never_stale,
    submitted_is_saved,
    accepted_is_ordered,
    refused_is_not,
    retry_is_safe,
    no_repeats,
    nothing_invented,
    heals,
    admits_loss,
    bounded,
    no_false_charge,
]


def judge(events: list[Event]) -> bool:
    """Prints the verdict on each promise, and says whether all held."""
    history = History(events)
    saved = {id for it in history["saved"] for id in it.ids}
    print(f"{len(saved):,} transactions saved, {history.copies.total():,} in the log")
    all_held = _hold(history, PROMISES)
    # On separate machines there are only validators.
    if history["gateway"]:
        print((books := judge_payments.Books(events)).census())
        all_held &= _hold(books, judge_payments.PROMISES)
    return all_held


def _hold(history, promises: list) -> bool:
    all_held = True
    for promise in promises:
        cases = list(promise(history))
        wrongs = [wrong for wrong in cases if wrong]
        verdict = "BROKEN" if wrongs else "held" if cases else "UNTESTED"
        print(f"{verdict:8} {promise.__doc__:70} {len(wrongs):>6,} wrong of {len(cases):>7,}")
        for wrong in wrongs[:3]:
            print(" " * 12 + wrong)
        all_held &= verdict == "held"
    return all_held
