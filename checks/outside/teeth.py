"""Shows that the judge can fail: each promise must notice a few false events in a good record."""

import judge_payments
import teeth_payments
from judge import PROMISES, History
from record import Event


def forgeries(history: History) -> list[tuple[str, list[Event]]]:
    """For each promise, events that break it. They happen at validator 0, which never lies."""
    end = history["log"][-1].t + 10
    slot = history["saved"][0].slot
    there, free = history.log[slot][0], max(history.log) + 1000

    def event(kind, after=0, **fields):
        return Event(kind=kind, t=end + after, node=0, **fields)

    def sent(id, after=0, insists=False):
        return event("sent", after, ids=[id], insists=insists)

    def saved(id, slot, after=0):
        return event("saved", after, ids=[id], slot=slot, index=0, proven=True)

    def read(first, next, retrieved, current=False):
        told = dict(first=first, next=next, retrieved=retrieved, current=current)
        return event("read", 1, asked=end, slots={}, proven=False, last=False, **told)

    def logged(*ids):
        return event("log", slot=free, ids=list(ids))

    def status(**wrong):
        sound = dict(state="voting", accused=[], retrieved=free, unrestored_slots=0)
        return event("status", **sound | dict(chunk_store_bytes=0) | wrong)

    return [
        ("saved_stays", [saved(there, slot + 1)]),
        ("proofs_hold", [event("unproven", why="an ack does not verify")]),
        ("one_log", [read(slot, slot + 1, free)]),
        ("only_the_prefix", [read(0, 0, retrieved=1)]),
        ("never_stale", [read(0, 0, retrieved=slot, current=True)]),
        ("submitted_is_saved", [sent("x", insists=True)]),
        ("accepted_is_ordered", [sent("x"), event("accepted", ids=["x"])]),
        ("refused_is_not", [sent("x"), event("refused", ids=["x"]), logged("x")]),
        ("retry_is_safe", [sent("x"), saved("x", 1, 1), sent("x", 2), saved("x", 2, 3)]),
        ("no_repeats", [sent("x"), sent("x", 1), logged("x", "x")]),
        ("nothing_invented", [event("log", slot=slot, ids=["x"])]),
        ("heals", [status(state="recovering")]),
        ("admits_loss", [status(retrieved=0)]),
        ("bounded", [status(chunk_store_bytes=10**9)]),
        ("bounded", [event("held", chunks=10**9, memory=0)]),
        ("bounded", [event("held", chunks=0, memory=10**10)]),
        ("no_false_charge", [status(accused=[99])]),
    ]


def bite(events: list[Event]) -> bool:
    """Whether every promise notices each of its forgeries."""
    history = History(events)
    promises, blind = [*PROMISES], _blind(History, PROMISES, events, forgeries(history))
    if history["gateway"]:
        # These forgeries are beyond the end of the log, so they need little else of the record.
        frame = [history["log"][-1]]
        false = teeth_payments.forgeries(judge_payments.Books(frame))
        promises += judge_payments.PROMISES
        blind += _blind(judge_payments.Books, judge_payments.PROMISES, frame, false)
    print(f"{len(promises) - len(blind)} of {len(promises)} promises notice a forged record")
    for promise in blind:
        print(f"BLIND    {promise.__doc__}")
    return not blind


def _blind(read, promises: list, events: list[Event], all_false: list) -> list:
    def notices(promise) -> bool:
        its = [false for name, false in all_false if name == promise.__name__]
        return bool(its) and all(any(promise(read(events + false))) for false in its)

    return [it for it in promises if not notices(it)]
