"""The rules that hold what clients were told against the final log."""

import tomllib
from base64 import b64decode
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from operator import attrgetter
from zlib import crc32

from promises.harness.record import body, row, summary
from promises.judge.history import is_valid, names_in
from promises.judge.receipts import is_signed

SLOT = attrgetter("slot")
# Verifying is slow in Python, so receipts are sampled.
MOST_RECEIPTS = 150
# For each view that a page was read in: the promises at stake, and those that a topic adds.
VIEWS = {
    "validator": ("G2 G3 C2 C3", ""),
    "gateway": ("P4", ""),
    "library": ("G13 N19", "G14"),
    "export": ("N32", ""),
    "library beside a liar": ("N20", "G14"),
    "python": ("N22", ""),
    "python, short of memory": ("N20", ""),
    "python's copies": ("N22", ""),
}
# These show every copy of a payment, in its envelope. The others show the data of what counts.
RAW_VIEWS = {"validator", "python's copies"}


def saved_stays(history):
    saved = history.saved()
    is_end_explained = any(it["slot"] == history.end for it in saved)
    for it in saved:
        story = f"{it['name']} was saved at {it['slot']}.{it['index']}"
        if it["slot"] >= history.end:
            # What lies beyond the first slot that cannot be had was not tried.
            if it["slot"] == history.end or history.is_whole or not is_end_explained:
                yield "G1 C1", f"{story}, and no validator can serve slot {history.end}"
            continue
        found = history.at.get((it["slot"], it["index"]))
        name = found and found.name
        promises = "G1 C1 N22" if it.get("by_python") else "G1 C1"
        yield promises, name != it["name"] and f"{story}, where the log has {name}"
        if found and it.get("gateway"):
            yield "P3", not is_valid(found) and f"{story}, where that copy is not valid"


def nothing_is_invented(history):
    if history.of["liar"]:
        return  # Its lane may hold anything, and the log does not show lanes.
    for it in history.log:
        size = history.sizes.get(it.name)
        was_sent = size is not None and it.data == crc32(body(it.name, size))
        yield "G9", not was_sent and f"nobody sent what is at {it.slot}.{it.index}: {it.name!r}"


def plain_answers_are_true(history):
    attempts = defaultdict(list)
    for it in history.plain:
        attempts[it["name"]].append(it)
    for name, every in attempts.items():
        node, outcomes = every[0]["node"], {it["outcome"] for it in every}
        if node is None:
            continue  # A client that fails over does not know who took it.
        copies = [(it.slot, it.index) for it in history.copies.get(name, ())]
        is_sound = not history.was_spoilt(node, every[0]["sent"])
        if "accepted" in outcomes and is_sound and history.is_whole:
            yield "G6", not copies and f"validator {node} accepted {name}, which is not in the log"
        if outcomes == {"refused"}:
            yield "G7", copies and f"{name} was only refused, and is at {copies}"
        was_retried = len(every) > 1 and "accepted" not in outcomes
        if is_sound and (was_retried or len(copies) > 1):
            told = {(it["slot"], it["index"]) for it in every if it["outcome"] == "saved"}
            is_twice = len(copies) > 1 or len(told) > 1
            yield "G8", is_twice and f"{name} was told {told}, and is at {copies}"


def reads_are_the_log(history):
    saves = sorted((it["t"], it["slot"]) for it in history.saved())
    times = [time for time, _ in saves]
    highest = [-1, *accumulate((slot for _, slot in saves), max)]
    for it in history.of["page"]:
        view, topic, start, end = it["view"], it["topic"], it["start"], it["next"]
        # A current read must reach beyond all that anybody had saved when it was sent.
        needed = highest[bisect_left(times, it["sent"])] + 1 if it["current"] else 0
        if end is None:
            end = max(needed, it["slots"][-1][0] + 1 if it["slots"] else 0)
        what = f"read of {it['source']} at {it['t']:.0f} s, from {start} to {end}"
        promises, by_topic = VIEWS[view]
        if topic:
            what, promises = f"{what} of topic {topic}", f"{promises} {by_topic}"

        got = [run for run in it["slots"] if run[0] < history.end]
        wanted = _page(history, view in RAW_VIEWS, topic, start, end)
        if got == wanted:
            yield promises, None
        else:
            odd = set(map(tuple, got)) ^ set(map(tuple, wanted))
            where = f"at slot {min(odd)[0]}" if odd else "in order or number"
            yield promises, f"a {what} differs from the log {where}"

        if (retrieved := it["retrieved"]) is not None:
            promises = "G4 C4" if view == "validator" else promises
            yield promises, end > max(retrieved, start) and f"a {what} goes beyond {retrieved}"
            if it["current"]:
                yield promises, retrieved < needed and f"a current {what} lacks slot {needed - 1}"


def _page(history, is_raw, topic, start, end):
    rows = history.log if is_raw else history.counting
    rows = rows[bisect_left(rows, start, key=SLOT) : bisect_left(rows, end, key=SLOT)]
    rows = [it for it in rows if not topic or topic.encode() in it.topics]
    return summary((it.slot, it.index, it.whole if is_raw else it.data) for it in rows)


def keys_keep_their_answers(history):
    """An attempt is `under` P1, unless a scenario has harmed the gateway to try another promise."""
    under, known_since, first_answer, first_bytes = {}, {}, {}, {}
    for it in history.paid:
        name, outcome = it["name"], it["outcome"]
        first_under = under.setdefault(name, it["under"])
        is_ordinary = first_under == it["under"] == "P1"
        if outcome == "absent" and it["under"]:
            promise = "P3" if is_ordinary else first_under if it["under"] == "P1" else it["under"]
            was_known = known_since.get(name, 1e9) <= it["sent"]
            yield promise, was_known and f"{it['gateway']} has forgotten {name}"
        if outcome in ("saved", "expired", "pending"):
            known_since.setdefault(name, it["t"])
        if outcome == "conflict" and first_under == "P1":
            yield "N25", f"{name} was called a conflict with its own data"
        if outcome in ("saved", "expired") and it["gateway"] and is_ordinary:
            answer = (outcome, it["slot"], it["index"]) if outcome == "saved" else outcome
            before = first_answer.setdefault(name, answer)
            yield "P3", before != answer and f"{name} was {before}, and then {answer}"
            if checksum := it.get("answer"):
                has_changed = first_bytes.setdefault(name, checksum) != checksum
                yield "P3", has_changed and f"the bytes of {name}'s answer changed"
        if outcome == "expired" and history.is_whole:
            counts = any(map(is_valid, history.copies.get(name, ())))
            yield "P3 G13", counts and f"{name} was called expired, and counts"


def a_key_pays_once(history):
    under = {}
    for it in history.paid:
        under.setdefault(it["name"], it["under"])
    for it in history.of["group"]:
        under |= dict.fromkeys(names_in(it, it["count"]), "P1")
    for name, promise in under.items():
        envelopes = {it.whole: it for it in history.copies.get(name, ())}.values()
        if len(envelopes) < 2:
            yield promise, None
            continue
        valid = sum(map(is_valid, envelopes))
        where = ", ".join(f"{it.slot}.{it.index}" for it in envelopes)
        yield promise, f"{name} has {len(envelopes)} envelopes, of which {valid} count, at {where}"


def the_first_copy_is_named(history):
    """Clients replay an envelope only after its answer, so an earlier copy is the gateway's own."""
    for it in history.saved():
        if it.get("gateway") and (found := history.at.get((it["slot"], it["index"]))):
            same = [copy for copy in history.copies[found.name] if copy.whole == found.whole]
            if len(valid := list(filter(is_valid, same))) > 1:
                story = f"{it['name']} was answered with {found.slot}.{found.index}"
                first = valid[0]
                yield "N37", found != first and f"{story}, and counts at {first.slot}.{first.index}"


def receipts_are_true(history):
    cluster, receipts = tomllib.loads(history.of["cluster"][0]["file"]), history.of["receipt"]
    for it in receipts[:: 1 + len(receipts) // MOST_RECEIPTS]:
        receipt, found = it["receipt"], history.at.get((it["slot"], it["index"]))
        claimed = row(receipt["slot"], receipt["index"], b64decode(receipt["transaction"]))
        is_true = found in (None, claimed) and is_signed(cluster, receipt)
        promises = "C1 G1 N18 N22" if it.get("by_python") else "C1 G1 N18"
        yield promises, not is_true and f"the receipt of {it['slot']}.{it['index']} is false"


RULES = [
    saved_stays,
    nothing_is_invented,
    plain_answers_are_true,
    reads_are_the_log,
    keys_keep_their_answers,
    a_key_pays_once,
    the_first_copy_is_named,
    receipts_are_true,
]
