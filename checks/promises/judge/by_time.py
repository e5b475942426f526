"""The rules about agreed time, written afresh from rules T1 to T8 of docs/internals/protocol.md.

A time is a number of milliseconds since 1970, and 0 stands for none.
"""

from collections import defaultdict
from math import inf

from promises.judge.by_log import VIEWS, page_of
from promises.judge.history import names_in
from promises.judge.proofs import most_faulty, time_in

# The bounds of G16, and the least length of a beat in seconds.
MOST_AHEAD_MS, MOST_BEHIND_MS, BEAT = 500, 2000, 10
# Timestamps and the record's times are rounded.
ROUNDING_MS = 2


def _timestamp_and_beat(header: dict) -> tuple[int, int]:
    part = header.get("part", {})
    if "payer" in part:
        return part["payer"].get("context", {}).get("timestamp", 0), 0
    tick = part.get("tick", {})
    return part.get("plain", tick.get("timestamp", 0)), tick.get("beat", 0)


def time_follows_from_the_headers(history):
    """So it also never falls. A cut's timestamp is not served, and nor is a block without slots."""
    last = None
    for first, it in sorted(history.blocks.items()):
        if first + it.count > history.end:
            return
        named = [_timestamp_and_beat(history.headers[first + at]) for at in range(it.count)]
        least, beat = map(max, zip(*named, (last.time, last.beat) if last else (0, 0)))
        is_exact = it.checked is False and last and it.number == last.number + 1
        is_wrong = it.time < least or is_exact and it.time > least
        yield "G16", is_wrong and f"slot {first} has the time {it.time}, and its headers {least}"
        yield "P11", it.beat != beat and f"slot {first} has the beat {it.beat}, and not {beat}"
        last = it


def no_clock_hurries_the_beats(history):
    beat, seconds = (
        max([0, *(it.beat for it in history.blocks.values())]),
        history.of["final"][0]["t"],
    )
    yield "P11", beat > seconds / BEAT and f"the log has the beat {beat} after {seconds:.0f} s"


def all_are_told_one_time(history):
    told = [(it["source"], *pair) for it in history.of["times"] for pair in it["times"]]
    told += [("a receipt", it["slot"], time_in(it["receipt"])) for it in history.of["receipt"]]
    for source, slot, given in told:
        if slot < history.end:
            due = history.block_of[slot].time
            yield "G16", given != due and f"{source} gives slot {slot} the time {given}, not {due}"


def time_is_never_ahead(history):
    if history.of["most clocks are ahead"]:
        return
    # The slot of an answer had its time by then, though the answer may not show it.
    known = [(it["t"], it["slot"]) for it in history.saved()]
    known += [(it["t"], max(it["times"])[0]) for it in history.of["times"]]
    for when, slot in known:
        if slot < history.end:
            ahead = history.block_of[slot].time - history.wall(when) - ROUNDING_MS
            yield "G16", ahead > MOST_AHEAD_MS and f"slot {slot} was {ahead:.0f} ms ahead"


def _first_sendings(history) -> dict[str, float]:
    first = defaultdict(lambda: inf)
    for it in history.of["streamed"] + history.of["group"]:
        first |= dict.fromkeys(names_in(it, it["count"]), it["t"])
    for it in history.of["submit"] + history.of["pay"]:
        first[it["name"]] = min(first[it["name"]], it["sent"])
    return dict(first)


def time_is_never_behind(history):
    """No entry is dated before it was sent. If its sender's clock is late, a checked one nearly is not."""
    late_since, sent, newest = {}, _first_sendings(history), defaultdict(float)
    for it in history.of["late clock"]:
        late_since.setdefault(it["who"], it["t"])
    for it in history.entries:
        newest[it.slot] = max(newest[it.slot], sent.get(it.name, 0))
    # The clock may have been set back between the sending and the signing.
    saved_by = {it["slot"]: it["t"] for it in reversed(history.saved())}
    for slot, when in newest.items():
        block, epoch = history.block_of[slot], history.epochs.of_slot(slot)
        late = {who for who, since in late_since.items() if since <= saved_by.get(slot, inf)}
        senders = {epoch["validator"][history.headers[slot]["lane"]]["id"]}
        if (account := history.account_at(slot)) is not None:
            senders = {name for name, it in history.accounts.items() if it == account}
        seats = [it["id"] for it in epoch["validator"]]
        if block.checked is None or len(late.intersection(seats)) > most_faulty(epoch):
            continue
        behind = history.wall(when) - block.time - ROUNDING_MS
        story = f"slot {slot} is dated {behind:.0f} ms before an entry of it was sent"
        if not late & senders:
            yield "G16", behind > 0 and story
        elif block.checked:
            yield "G16 P9", behind > MOST_BEHIND_MS and story


def periods_are_exact(history):
    times = [it.time for it in history.block_of.values()]
    first = min(filter(None, times), default=0)

    def slots_before(bound: int) -> int:
        return sum((it or first) < bound for it in times)

    for it in history.of["period"]:
        start, end = slots_before(it["since"]), slots_before(it["until"])
        wanted = page_of(history, VIEWS[it["view"]][2], it["topic"], start, end)
        story = f"{it['source']} at {it['t']:.0f} s differs from the slots {start} to {end}"
        yield it["promises"], it["slots"] != wanted and story


RULES = [
    time_follows_from_the_headers,
    no_clock_hurries_the_beats,
    all_are_told_one_time,
    time_is_never_ahead,
    time_is_never_behind,
    periods_are_exact,
]
