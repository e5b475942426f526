"""Shows that the judge can fail.

Each forgery of a record must break its promise more often than the true record does.
"""

import json
import multiprocessing

from promises.judge import judge
from promises.judge.by_log import is_piece_of
from promises.judge.history import names_in
from promises.judge.proofs import epoch_that_signed

# Later than any event, and further than any index.
LATE = 10**6
_NEVER = {"key": "unused", "outcome": "cancelled"}
_STALE = {"retrieved": 1, "start": 0, "next": 0, "slots": []}
_ENDED = {"kind": "ended", "t": 0, "who": 0, "code": -6, "said": ""}
# Each forged record with its promise and its story. The workers inherit this list.
_FORGED = []


class Forger:
    """Each method that forges returns new events and a new log, and leaves the true ones alone."""

    def __init__(self, events, log):
        self.events, self.log = events, log

    def last(self, kind, **facts):
        every = (it for it in reversed(self.events) if it["kind"] == kind)
        # An empty page has nothing to forge.
        return next(it for it in every if facts.items() <= it.items() and it.get("slots", True))

    def change(self, event, **facts):
        return [it | facts if it is event else it for it in self.events], self.log

    def add(self, *events):
        return [*self.events, *events], self.log

    def with_log(self, **parts):
        return self.events, self.log._replace(**parts)

    def drop_row(self, name):
        return self.with_log(rows=[it for it in self.log.rows if it.name != name])

    def row_at(self, event):
        return next(it for it in self.log.rows if it[:2] == (event["slot"], event["index"]))

    def repeat_row(self, event, **facts):
        """Adds another to the end of its batch."""
        return self.with_log(
            rows=sorted([*self.log.rows, self.row_at(event)._replace(index=LATE, **facts)])
        )

    def change_row(self, event, **facts):
        row = self.row_at(event)
        return self.with_log(
            rows=[it._replace(**facts) if it is row else it for it in self.log.rows]
        )

    def change_part(self, event, **facts):
        header = self.log.headers[event["slot"]]
        header = header | {"part": {"payer": header["part"]["payer"] | facts}}
        return self.with_log(headers=self.log.headers | {event["slot"]: header})

    def swap_payers(self):
        """So every reader has named the wrong one."""
        cluster = self.last("cluster")
        return self.change(cluster, file=cluster["file"].replace('"payer-0"', '"payer-9"'))

    def thin_page(self, view, **facts):
        page = self.last("page", view=view, **facts)
        return self.change(page, slots=page["slots"][1:])

    def repeat_in_page(self, view):
        page = self.last("page", view=view)
        return self.change(page, slots=[page["slots"][0], *page["slots"]])

    def bend_receipt(self, bend, event):
        """Moves it to the front, since the judge takes a sample that always has the first."""
        receipt = json.loads(json.dumps(event["receipt"]))
        [(kind, proof)] = receipt["proof"].items()
        bend(proof["order" if kind == "pages" else "log"])
        return [event | {"receipt": receipt}, *self.events], self.log


def _leave_one_signer(proof):
    for it in proof["acks"]:
        it["signature"] = proof["acks"][0]["signature"]


def _drop_the_mark(proof):
    proof.pop("before" if "before" in proof else "kind")


def _drop_the_epoch(proof):
    for it in proof["acks"]:
        del it["epoch"]


def about_validators(forge: Forger):
    saved, status = forge.last("submit", outcome="saved"), forge.last("status", cue=True)
    accepted = forge.last("news", outcome="accepted")
    current = forge.last("page", view="validator", current=True)
    plain = forge.last("page", view="validator", current=False)
    receipt = forge.last("receipt")
    later = status | {"t": LATE, "sent": LATE}
    insisted, waited = (
        forge.last("insisted", promises="G5 C5"),
        forge.last("waited", promises="G10"),
    )
    short = {"retrieved": 1, "vote_only": False}
    spoilt = {"kind": "spoilt", "t": 0, "node": status["node"]}
    probe = {"kind": "probe", "t": 0, "promises": "N11", "what": "", "got": 1, "wanted": [0]}

    yield "G1", "a saved transaction is gone", forge.drop_row(saved["name"])
    yield "C1", "a saved transaction has moved", forge.change(saved, index=saved["index"] + 1)
    yield "C1", "a receipt has one true signature", forge.bend_receipt(_leave_one_signer, receipt)
    yield "G2", "a validator leaves out a slot", forge.thin_page("validator")
    yield "G3", "a batch is called invalid", forge.change(status, invalid_batches=1)
    yield "G4", "a current read is stale", forge.change(current, **_STALE)
    yield "G4", "a read goes beyond the prefix", forge.change(plain, retrieved=0)
    yield "G4", "a prefix shrinks", forge.add(later, later | {"retrieved": 1})
    yield "G5", "a client gets no receipt", forge.change(insisted, done=False)
    yield "G6", "what was accepted is gone", forge.drop_row(names_in(accepted, 1)[0])
    yield "G7", "a refused transaction is in the log", forge.change(saved, outcome="refused")
    yield "G8", "a transaction is in the log twice", forge.repeat_row(saved)
    yield "G9", "bytes are changed", forge.repeat_row(saved, data=1)
    yield "G10", "a validator ends by itself", forge.add(_ENDED)
    yield "G10", "a validator does not serve all", forge.change(forge.last("served"), got=1)
    yield "G10", "no cue comes", forge.change(waited, seconds=None)
    yield "G11", "the chunks are over budget", forge.change(forge.last("chunks"), bytes=10**10)
    yield "G12", "a sound validator is accused", forge.change(status, accused=[9])
    yield "G10", "a new disk stays behind", forge.add(spoilt, status | short, later | short)
    yield "N11", "a probe gets another answer", forge.add(probe)


def about_payments(forge: Forger):
    paid = forge.last("pay", outcome="saved", gateway="g0", topic="a", status=200)
    insisted, memory = forge.last("insisted", promises="P2"), forge.last("memory", who="g0")
    later = paid | {"sent": LATE, "t": LATE}
    asked = later | {"kind": "asked", "name": None}
    copy = forge.last("gateway", gateway="g0") | {"gateway": "copy"}
    elsewhere = later | {"gateway": "copy"}
    receipt = forge.last("receipt", account=0)
    unmarked = {slot: it for slot, it in forge.log.marks.items() if slot != paid["slot"]}
    spare = {"kind": "spare", "t": 0, "account": 0, "number": 1, "slot": 0}
    verified = forge.last("verified", passes=True)

    yield "G13", "a reader counts a payment twice", forge.repeat_in_page("library")
    yield "G13", "readers name the wrong payer", forge.swap_payers()
    yield "G13", "a payment counts under another key", forge.change_row(paid, key=b"other")
    yield "G13", "a batch counts with no signature", forge.change_part(paid, signature="00" * 64)
    yield "G13", "a batch counts beside its chain", forge.change_part(paid, previous="00" * 32)
    yield "G13", "a batch lacks its mark", forge.with_log(marks=unmarked)
    yield "G14", "a topic lacks a payment", forge.thin_page("library", topic="a")
    if forge.row_at(paid).is_sealed:
        yield "G18", "a payment is in the clear", forge.change_row(paid, is_sealed=False)
    yield "P1", "a key is paid twice", forge.repeat_row(paid)
    yield "P1", "a key is paid and cancelled", forge.repeat_row(paid, cancels=True)
    yield "P2", "a key stays pending", forge.change(insisted, done=False)
    yield "P3", "an answer changes by a byte", forge.add(later, later | {"answer": 1})
    yield "P3", "a copy has another receipt", forge.add(copy, elsewhere | {"but_for_acks": 1})
    yield "P3", "what counts is called cancelled", forge.change(paid, outcome="cancelled")
    yield "P3", "what is cancelled is called saved", forge.change_row(paid, cancels=True)
    yield "P3", "a key is forgotten", forge.add(later, asked | {"outcome": "absent"})
    yield "P4", "a gateway's page lacks a payment", forge.thin_page("gateway")
    yield "P5", "never is said with no cancellation", forge.add(asked | _NEVER)
    yield "P6", "a stolen key goes on paying", forge.add(spare)
    yield "N18", "a receipt lacks its mark", forge.bend_receipt(_drop_the_mark, receipt)
    yield "N18", "`verify` names another payer", forge.change(verified, payer="payer-9")
    yield "N25", "a retry is called a conflict", forge.add(later | {"outcome": "conflict"})
    yield "N27", "a gateway takes too much memory", forge.change(memory, mb=10**4)
    yield "N37", "a copy gives another position", forge.add(copy, elsewhere | {"index": LATE})
    if any(it.get("view") == "export" for it in forge.events):
        yield "N32", "a table has a row twice", forge.repeat_in_page("export")


def about_deadlines(forge: Forger):
    kept, late = forge.last("pay", key="in-time"), forge.last("pay", key="too-late")
    deleted, clock = forge.last("asked", key="called-off"), forge.last("clock")
    first = max(it for it in forge.log.blocks if it <= kept["slot"])
    unchecked = forge.log.blocks | {first: forge.log.blocks[first]._replace(checked=False)}
    told = next(it for it in forge.events if it["kind"] == "times" and it["accounts"])
    no_request = [it for it in forge.events if it["kind"] != "cancel"], forge.log

    yield "P9", "a late payment is saved", forge.change_row(kept, not_after=1)
    yield "P9", "a deadline counts in an unchecked block", forge.with_log(blocks=unchecked)
    yield "P9", "a deadline is dropped", forge.change_row(kept, not_after=None)
    yield "P9", "a payment is called late too soon", forge.change(clock, wall=clock["wall"] - 9)
    yield "P9", "a late payment has no receipt", forge.change(late, slot=None, index=None)
    yield "P9", "a late payment has another reason", forge.change(late, reason="cancellation")
    yield "P10", "a deleted key pays", forge.change_row(deleted, cancels=False)
    yield "P5", "a key is cancelled unasked", no_request
    yield "N61", "an entry names another account", forge.change(told, accounts=[[first, 9]])


def about_mirrors(forge: Forger):
    current = forge.last("page", view="validator", current=True)
    ready = forge.last("mirror", is_ready=True)
    start = {"kind": "start", "t": LATE, "node": ready["node"]}
    too_soon = ready | {"t": LATE + 1, "sent": LATE + 1, "retrieved": 1}

    yield "N40", "a mirror leaves out a slot", forge.thin_page("validator")
    yield "N40", "a mirror's current read is stale", forge.change(current, **_STALE)
    yield "N41", "a mirror is ready before it has caught up", forge.add(start, too_soon)
    yield "N41", "a mirror ends by itself", forge.add(_ENDED | {"who": ready["node"]})
    yield "N41", "a mirror does not serve all", forge.change(forge.last("served"), got=1)
    yield "N43", "mirrors hide a payment from a payee", forge.thin_page("library", topic="a")


def about_handovers(forge: Forger):
    handover, receipt = forge.last("handover"), forge.last("receipt")
    too_few = handover["proof"] | {"signatures": handover["proof"]["signatures"][:2]}

    yield "N48", "an epoch begins with f + 1 signatures", forge.change(handover, proof=too_few)
    yield "N18", "a new receipt names the founders", forge.bend_receipt(_drop_the_epoch, receipt)


def about_time(forge: Forger):
    told, receipt = forge.last("times", source="g"), forge.last("receipt")
    slot, time = told["times"][0]
    first = sorted(forge.log.blocks)[len(forge.log.blocks) // 2]
    middle = forge.log.blocks[first]
    fallen = forge.log.blocks | {first: middle._replace(time=1)}
    hurried = forge.log.blocks | {first: middle._replace(beat=middle.beat + 1)}
    clock, held_back = forge.last("clock"), forge.last("waited", promises="G16")

    def backdate(proof):
        (proof["block"]["timing"] if "block" in proof else proof["leaf"]["exact"])["time"] -= 1

    yield "G16", "a gateway gives another time", forge.change(told, times=[[slot, time - 1]])
    yield "G16", "a receipt has another time", forge.bend_receipt(backdate, receipt)
    yield "G16", "the time falls", forge.with_log(blocks=fallen)
    yield "G16", "the time is ahead", forge.change(clock, wall=clock["wall"] - 1)
    yield "G16", "entries are backdated", forge.change(clock, wall=clock["wall"] + 1)
    yield "G16", "the time is held back", forge.change(held_back, seconds=None)
    yield "P11", "a beat has no tick", forge.with_log(blocks=hurried)
    yield "P11", "beats come too fast", forge.change(forge.last("final"), t=1)
    for row, view in ("G16", "gateway"), ("G16", "library"), ("G17", "library"), ("G17", "python"):
        it = forge.last("period", promises=row, view=view)
        yield row, f"{it['source']} lacks its last slot", forge.change(it, slots=it["slots"][:-1])
        yield row, f"{it['source']} goes beyond its period", forge.change(it, until=it["since"])


def about_leavers(forge: Forger):
    headers = forge.log.headers
    handed_on = {
        slot: it for slot, it in headers.items() if any(is_piece_of(by, it) for by in range(4))
    }
    rest = [it for it in forge.log.rows if it.slot not in handed_on]
    unmarked = {slot: it | {"nonce": "00" * 32} for slot, it in handed_on.items()}

    yield "N59", "a leaver hands nothing on", forge.with_log(rows=rest)
    yield "N59", "a leaver's batches have no mark", forge.with_log(headers=headers | unmarked)


def about_seats(forge: Forger):
    """Epoch 2 has seven seats."""
    receipts = (it for it in forge.events if it["kind"] == "receipt")
    receipt = next(it for it in receipts if epoch_that_signed(it["receipt"]) == 2)
    handover = [it for it in forge.events if it["kind"] == "handover"][2]
    too_few = handover["proof"] | {"signatures": handover["proof"]["signatures"][:4]}

    def keep_two_acks(proof):
        del proof["acks"][2:]

    yield "C1", "two of seven make a receipt", forge.bend_receipt(keep_two_acks, receipt)
    yield "N48", "four of seven end an epoch", forge.change(handover, proof=too_few)
    yield "N58", "old chunks are gone", forge.change(forge.last("probe", promises="N58"), got=0)


def about_lookups_and_lists(forge: Forger):
    paid = forge.last("pay", outcome="saved", gateway="g0", status=200)
    copy = forge.last("gateway", gateway="g0") | {"gateway": "copy"}
    absent = paid | {"kind": "asked", "gateway": "copy", "name": None, "outcome": "absent"}
    # The versions of each list differ at its seventh place, and only the longer has an eighth.
    eighth = next(it for it in forge.log.rows if it.slot in forge.log.marks and _is_eighth(it))
    seventh = {"key": eighth.key[:-1] + b"6"}

    yield "N25", "a copy denies a saved key", forge.add(copy, absent | {"sent": LATE, "t": LATE})
    yield "P8", "an entry is paid in two places", forge.repeat_row(eighth._asdict(), **seventh)


def _is_eighth(row) -> bool:
    return row.key is not None and row.key.endswith(b"-place-7") and not row.cancels


def try_forgeries(events, log, verdict, subjects):
    """Adds a mishap to the true record's `verdict` for each forgery that the judge lets pass."""
    forge = Forger(events, log)
    _FORGED[:] = [it for about in subjects for it in about(forge)]
    with multiprocessing.get_context("fork").Pool(3) as pool:
        counts = pool.map(_breaches, range(len(_FORGED)))
    missed = [
        f"the judge does not notice it if {story}"
        for (promise, story, _), count in zip(_FORGED, counts)
        if count <= verdict.broken.get(promise, 0)
    ]
    verdict.mishaps += missed
    print(f"The judge noticed {len(counts) - len(missed)} of {len(counts)} forgeries.", flush=True)


def _breaches(number: int) -> int:
    promise, _, record = _FORGED[number]
    return judge(*record).broken.get(promise, 0)
