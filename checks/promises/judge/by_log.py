"""The rules that hold what clients were told against the final log."""

from base64 import b64decode
from bisect import bisect_left
from collections import defaultdict
from math import inf
from operator import attrgetter
from zlib import crc32

from promises.harness.record import body, row, summary
from promises.judge.proofs import COUNTED, KINDS, kind_proven

SLOT = attrgetter("slot")
LEASE = b"tidelog/leavers/"
# Verifying is slow in Python, so receipts are sampled.
MOST_RECEIPTS = 150
# For each view that a page was read in: the promises at stake, those that a topic adds, and what it
# shows. That is the "log" as it is, its "payments", or as "entries" those and all that is plain.
# A node shows the latter "unopened".
VIEWS = {
    "validator": ("G2 G3 C2 C3", "", "unopened"),
    "batches": ("G2 G3 C2 C3", "", "log"),
    "gateway": ("P4 G13", "G14", "payments"),
    "gateway, unsigned": ("P4 G13", "G14", "entries"),
    "library": ("G13 N19", "G14", "entries"),
    "a stranger's gateway": ("G18 N66", "G14", "unopened"),
    "offline": ("N68", "G14", "entries"),
    "export": ("N32", "", "entries"),
    "library beside a liar": ("N20", "G14", "entries"),
    "python": ("N22", "", "payments"),
    "python, unsigned": ("N20 N22", "", "entries"),
    "python's copies": ("N22", "", "log"),
}


def is_piece_of(leaver: int, header: dict) -> bool:
    """The nonce ends with the last block of a lease (rule H14)."""
    return header["nonce"].startswith((LEASE + leaver.to_bytes(8, "big")).hex())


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
        # Who only asks about a key has no name for its data.
        is_other = not found or it["name"] not in (None, name)
        yield promises, is_other and f"{story}, where the log has {name}"


def nothing_is_invented(history):
    liars = {history.epochs.seats.get(it["node"]) for it in history.of["liar"]}
    forged = {it["whole"] for it in history.of["forged"]}
    for it in history.log:
        is_counted = it.slot in history.counted
        if not is_counted and (it.whole in forged or history.headers[it.slot]["lane"] in liars):
            continue
        size = history.sizes.get(it.name)
        was_sent = it.cancels or size is not None and it.data == crc32(body(it.name, size))
        yield "G9", not was_sent and f"nobody sent what is at {it.slot}.{it.index}: {it.name!r}"


def payments_are_sealed(history):
    for it in history.log:
        if it.slot in history.counted and history.epochs.of_slot(it.slot)["parties"]:
            yield "G18", not it.is_sealed and f"{it.slot}.{it.index} is in the clear, or is broken"


def marks_are_true(history):
    for slot, header in history.headers.items():
        given, due = history.marks.get(slot), history.counted.get(slot)
        if given or "payer" in header.get("part", {}):
            yield "G13", given != due and f"slot {slot} has the mark {given}, and should have {due}"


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
        left_at = history.epochs.seat_ends[node]
        if "accepted" in outcomes and is_sound and history.is_whole:
            story = f"validator {node} accepted {name}, which is not in the log"
            yield "G6 N51 N59" if left_at < inf else "G6", not copies and story
        for slot in [slot for slot, _ in copies if slot >= left_at]:
            is_marked = is_piece_of(node, history.headers[slot])
            yield "N59", not is_marked and f"slot {slot} is not marked as handed on by {node}"
            is_copy = is_sound and len(copies) > 1
            yield "N59", is_copy and f"{name} was handed on, and is at {copies}"
        if outcomes == {"refused"}:
            yield "G7", copies and f"{name} was only refused, and is at {copies}"
        was_retried = len(every) > 1 and "accepted" not in outcomes
        if is_sound and (was_retried or len(copies) > 1):
            told = {(it["slot"], it["index"]) for it in every if it["outcome"] == "saved"}
            # What a leaver hands on to a member may be in the log again (rule H14).
            is_twice = sum(slot < left_at for slot, _ in copies) > 1 or len(told) > 1
            yield "G8", is_twice and f"{name} was told {told}, and is at {copies}"


def reads_are_the_log(history):
    for it in history.of["page"]:
        view, topic, start, end = it["view"], it["topic"], it["start"], it["next"]
        # A current read must reach beyond all that anybody had saved when it was sent.
        needed = history.slots_saved_before(it["sent"]) if it["current"] else 0
        if end is None:
            end = max(needed, it["slots"][-1][0] + 1 if it["slots"] else 0)
        what = f"read of {it['source']} at {it['t']:.0f} s, from {start} to {end}"
        promises, by_topic, shows = VIEWS[view]
        of_mirror = " N40" * history.is_mirror(it["source"])
        promises += of_mirror
        if by_topic and history.of["mirror"]:
            promises += " N43"
        if topic:
            what, promises = f"{what} of topic {topic}", f"{promises} {by_topic}"

        got = [run for run in it["slots"] if run[0] < history.end]
        wanted = page_of(history, shows, topic, start, end)
        if got == wanted:
            yield promises, None
        else:
            odd = set(map(tuple, got)) ^ set(map(tuple, wanted))
            where = f"at slot {min(odd)[0]}" if odd else "in order or number"
            yield promises, f"a {what} differs from the log {where}"

        if (retrieved := it["retrieved"]) is not None:
            promises = f"G4 C4{of_mirror}" if view in ("validator", "batches") else promises
            yield promises, end > max(retrieved, start) and f"a {what} goes beyond {retrieved}"
            if it["current"]:
                yield promises, retrieved < needed and f"a current {what} lacks slot {needed - 1}"


def page_of(history, shows, topic, start, end):
    rows, is_raw = getattr(history, shows), shows == "log"
    rows = rows[bisect_left(rows, start, key=SLOT) : bisect_left(rows, end, key=SLOT)]
    rows = [it for it in rows if not topic or topic.encode() in it.topics]
    return summary((it.slot, it.index, it.whole if is_raw else it.data) for it in rows)


def receipts_are_true(history):
    receipts = history.of["receipt"]
    for it in receipts[:: 1 + len(receipts) // MOST_RECEIPTS]:
        receipt, found = it["receipt"], history.at.get((it["slot"], it["index"]))
        claimed = row(receipt["slot"], receipt["index"], b64decode(receipt["transaction"]))
        is_plain = it.get("account") is None
        kinds = [KINDS[None], KINDS["plain"]] if is_plain else [COUNTED + it["account"]]
        is_found = not found or (found.slot, found.index, found.size, found.whole) == claimed[:4]
        is_true = is_found and kind_proven(history.epochs, receipt) in kinds
        promises = "C1 G1 N18 N22" if it.get("by_python") else "C1 G1 N18"
        yield promises, not is_true and f"the receipt of {it['slot']}.{it['index']} is false"


def only_what_counts_verifies(history):
    for it in history.of["verified"]:
        if found := history.at.get((it["slot"], it["index"])):
            payer = history.payers.get(history.account_at(found.slot))
            got, due = (it["passes"], it["payer"], it["reason"]), (False, None, None)
            if history.means_something(found):
                due = True, payer, history.reason_of(found)
            story = f"of the receipt of {found.slot}.{found.index}, `verify` says {got}"
            yield (
                "N18 G13" + " P9" * bool(found.not_after),
                got != due and f"{story}, and should say {due}",
            )


def entries_name_their_account(history):
    for it in history.of["times"]:
        for slot, given in it["accounts"]:
            # The release before protocol 5 named none.
            if slot < history.end and (given, history.block_of[slot].checked) != (None, None):
                due = history.account_at(slot)
                story = f"{it['source']} gives slot {slot} the account {given}, not {due}"
                yield "N61", given != due and story


RULES = [
    saved_stays,
    nothing_is_invented,
    payments_are_sealed,
    marks_are_true,
    plain_answers_are_true,
    reads_are_the_log,
    receipts_are_true,
    only_what_counts_verifies,
    entries_name_their_account,
]
