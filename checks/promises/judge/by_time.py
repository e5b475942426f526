"""The rules about agreed time, written afresh from rule X16 of docs/protocol.md.

A time is a number of minutes since 1970, and 0 stands for none.
"""

from promises.judge.by_log import VIEWS, page_of
from promises.judge.proofs import minute_in

TICK = b"tidelog/tick".hex()


def _tick_in(header: dict) -> int | None:
    is_tick = header["length"] == 0 and "part" not in header and header["nonce"].startswith(TICK)
    return int(header["nonce"][len(TICK) :][:8], 16) if is_tick else None


def time_follows_from_the_ticks(history):
    """So it also never falls."""
    epoch, lanes, due = None, [], 0
    for first, (count, given) in sorted(history.blocks.items()):
        if first + count > history.end:
            return
        if epoch is not history.epochs.of_slot(first):
            epoch = history.epochs.of_slot(first)
            lanes = [due] * len(epoch["validator"])
        for slot in range(first, first + count):
            if (tick := _tick_in(header := history.headers[slot])) is not None:
                lanes[header["lane"]] = tick
        due = max(due, sorted(lanes, reverse=True)[len(lanes) // 2])
        yield "G16", given != due and f"slot {first} has the time {given}, and should have {due}"


def all_are_told_one_time(history):
    told = [(it["source"], *pair) for it in history.of["times"] for pair in it["times"]]
    told += [("a receipt", it["slot"], minute_in(it["receipt"])) for it in history.of["receipt"]]
    for source, slot, given in told:
        if slot < history.end:
            due = history.minutes[slot]
            yield "G16", given != due and f"{source} gives slot {slot} the time {given}, not {due}"


def time_is_never_ahead(history):
    for it in [] if history.of["most clocks are ahead"] else history.of["times"]:
        ahead = max(minute for _, minute in it["times"]) - it["clock"]
        yield "G16", ahead > 0 and f"{it['source']} gives a time that is {ahead} minutes ahead"


def periods_are_exact(history):
    first = min(filter(None, history.minutes.values()), default=0)

    def slots_before(bound: int) -> int:
        return sum((it or first) < bound for it in history.minutes.values())

    for it in history.of["period"]:
        start, end = slots_before(it["since"]), slots_before(it["until"])
        wanted = page_of(history, VIEWS[it["view"]][2], it["topic"], start, end)
        story = f"{it['source']} at {it['t']:.0f} s differs from the slots {start} to {end}"
        yield it["promises"], it["slots"] != wanted and story


RULES = [time_follows_from_the_ticks, all_are_told_one_time, time_is_never_ahead, periods_are_exact]
