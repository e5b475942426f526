"""The rules about idempotency keys. A key belongs to an account, whichever gateway is asked."""

from collections import defaultdict

from promises.judge.by_time import MOST_AHEAD_MS
from promises.judge.history import names_in


def _attempts(history):
    for it in history.paid:
        yield it, (history.accounts[it["gateway"]], it["key"])


def _sendings(history) -> dict[tuple, set]:
    """For each key, the names of the data that it was sent with."""
    sent = defaultdict(set)
    for it, key in _attempts(history):
        if it["name"]:
            sent[key].add(it["name"])
    for it in history.of["group"]:
        for name in names_in(it, it["count"]):
            sent[history.accounts[it["gateway"]], name].add(name)
    return sent


def answers_are_final(history):
    """All copies say the same of a key, and one folder forgets nothing and repeats every byte."""
    known_since, first_answers, first_bytes = {}, {}, {}
    for it, key in _attempts(history):
        outcome, folder, promises = it["outcome"], history.folder_of(it), f"P3 {it['under']}"
        if outcome == "absent" and folder:
            was_known = known_since.get((folder, key), 1e9) <= it["sent"]
            yield promises, was_known and f"{it['gateway']} has forgotten {key}"
        if outcome in ("saved", "cancelled", "pending"):
            known_since.setdefault((folder, key), it["t"])
        if outcome in ("saved", "cancelled"):
            answer = (it["slot"], it["index"]) if outcome == "saved" else outcome
            before, teller = first_answers.setdefault(key, (answer, it["gateway"]))
            story = before != answer and f"{key} was {before} at {teller}, and then {answer}"
            yield f"{promises} N37", story and f"{story} at {it['gateway']}"
        for fact, scope in ("answer", folder), ("but_for_acks", "all copies"):
            if scope and fact in it:
                has_changed = first_bytes.setdefault((scope, key), it[fact]) != it[fact]
                yield promises, has_changed and f"the bytes of {key}'s answer changed in {scope}"


def a_key_counts_once(history):
    under = defaultdict(str)
    for it, key in _attempts(history):
        if it["under"] not in under[key]:
            under[key] += f" {it['under']}"
    for key, rows in history.records.items():
        where = len(rows) > 1 and ", ".join(f"{it.slot}.{it.index}" for it in rows)
        yield f"P1 G13{under[key]}", where and f"{key} is used up {len(rows)} times, at {where}"


def answers_are_true(history):
    sendings = _sendings(history)
    for it, key in _attempts(history):
        outcome, rows = it["outcome"], history.records.get(key, [])
        story = f"{it['gateway']} called {key} {outcome} at {it['t']:.0f} s"
        paid = [(row.slot, row.index) for row in rows if not row.cancels]
        if outcome == "saved" and it["slot"] < history.end:
            is_there = paid[:1] == [position := (it["slot"], it["index"])]
            wrong = not is_there and f"{story}, at {position}, and it counts at {paid}"
            yield f"P3 N37 {it['under']}", wrong
            if is_there and "topic" in it:
                topics = history.at[position].topics
                yield "P3", topics != (it["topic"].encode(),) and f"{story}, with topics {topics}"
        elif outcome == "cancelled" and history.is_whole:
            # Only a cancellation in the log keeps every other copy from paying it later.
            is_true = rows and not paid
            wrong = not is_true and f"{story}, and the log has for it {rows}"
            yield f"P3 P5 {it['under']}", wrong
            if is_true and "reason" in it:
                got = it["reason"], it["slot"], it["index"]
                due = history.reason_of(rows[0]), rows[0].slot, rows[0].index
                wrong = got != due and f"{story}, with the reason and receipt {got}, not {due}"
                yield f"P3 {it['under']}", wrong
        elif outcome == "conflict":
            is_true = len(sendings[key]) > 1 and all(row.name != it["name"] for row in rows[:1])
            yield "N25", not is_true and f"{story}, with its own data"
        elif outcome == "absent" and it.get("method") == "DELETE":
            yield "P10", f"{story}, when it was to cancel it"
        elif outcome == "absent":
            # No scenario asks about a key that is older than its retention.
            was_used = rows and rows[0].slot < history.slots_saved_before(it["sent"])
            yield "N25", was_used and f"{story}, when its slot {rows[0].slot} was saved"
        elif outcome is None and it.get("status") not in (None, 0, 504):
            yield "P3", f"{it['gateway']} answered {key} with {it['status']}"


def refusals_use_no_key(history):
    statuses = defaultdict(set)
    for it, key in _attempts(history):
        statuses[key].add(it.get("status"))
    for key in [key for key, it in statuses.items() if it == {429}]:
        rows = history.records.get(key)
        yield "N69", rows and f"{key} got only 429, and is used up in slot {rows[0].slot}"


def payers_sent_what_counts(history):
    """Nobody pays in another's name. Only `DELETE` and a gateway's own deadline cancel a key."""
    sendings = _sendings(history)
    may_cancel = {it["account"] for it in history.of["gateway"] if it["has_deadline"]}
    deleted = {(history.accounts[it["gateway"]], it["key"]) for it in history.of["cancel"]}
    for key, rows in history.records.items():
        for it in rows:
            story = f"{key} at {it.slot}.{it.index}"
            if history.reason_of(it) == "cancellation":
                is_allowed = key in deleted or key[0] in may_cancel and key in sendings
                yield "P5", not is_allowed and f"{story} is cancelled with no deadline"
            else:
                was_sent = it.name in sendings.get(key, ())
                yield "G13", not was_sent and f"{story} counts, and its payer never sent it"


def deadlines_are_the_payers(history):
    """A payment has a deadline that it was sent with, and is called late only once that is so."""
    deadlines = defaultdict(set)
    for it, key in _attempts(history):
        if it["name"]:
            deadlines[key].add(it.get("not_after"))
        if it.get("reason") == "late" and not history.of["most clocks are ahead"]:
            for row in history.records.get(key, []):
                early = (row.not_after or 0) - history.wall(it["t"])
                yield "P9", early > MOST_AHEAD_MS and f"{key} was called late {early:.0f} ms early"
    for key, rows in history.records.items():
        sent = deadlines.get(key, {None})
        for it in rows:
            if history.reason_of(it) != "cancellation" and (it.not_after or any(sent)):
                story = f"{key} has the deadline {it.not_after}, and was sent with {sent}"
                yield "P9", it.not_after not in sent and story


def a_spare_cuts_off(history):
    """Once the spare has paid, no batch of an earlier key counts."""
    for it in history.of["spare"]:
        for slot, mark in history.marks.items():
            if slot > it["slot"] and mark["account"] == it["account"]:
                is_stolen = mark["key"] < it["number"]
                yield "P6", is_stolen and f"slot {slot} counts under the key that was cut off"


def one_version_of_a_list_is_paid(history):
    for it in history.of["list"]:
        rows = [history.records.get((it["account"], key), []) for key in it["keys"]]
        paid = {(at, row.name) for at, used in enumerate(rows) for row in used if not row.cancels}
        if paid:
            is_mixed = not any(paid <= set(enumerate(names)) for names in it["versions"])
            yield "P8", is_mixed and f"two versions of a list are paid: {sorted(paid)}"


RULES = [
    a_key_counts_once,
    answers_are_true,
    refusals_use_no_key,
    payers_sent_what_counts,
    deadlines_are_the_payers,
    a_spare_cuts_off,
    one_version_of_a_list_is_paid,
]
