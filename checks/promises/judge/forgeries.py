"""Shows that the judge can fail.

Each forgery of the record of `mixed` must break its promise more often than the true record does.
"""

import json
import multiprocessing

from promises.judge import judge
from promises.judge.history import names_in

# Later than any event, and further than any index.
LATE = 10**6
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

    def drop_row(self, name):
        return self.events, [it for it in self.log if it.name != name]

    def repeat_row(self, name, **facts):
        row = next(it for it in self.log if it.name == name)
        return self.events, [*self.log, row._replace(slot=self.log[-1].slot, index=LATE, **facts)]

    def thin_page(self, view, **facts):
        page = self.last("page", view=view, **facts)
        return self.change(page, slots=page["slots"][1:])

    def repeat_in_page(self, view):
        page = self.last("page", view=view)
        return self.change(page, slots=[page["slots"][0], *page["slots"]])

    def leave_one_signer(self):
        # The judge takes a sample of the receipts, which always has the first.
        event = next(it for it in self.events if it["kind"] == "receipt")
        receipt = json.loads(json.dumps(event["receipt"]))
        [(kind, proof)] = receipt["proof"].items()
        acks = proof["order" if kind == "pages" else "log"]["acks"]
        for it in acks:
            it["signature"] = acks[0]["signature"]
        return self.change(event, receipt=receipt)


def about_validators(forge: Forger):
    saved, status = forge.last("submit", outcome="saved"), forge.last("status", cue=True)
    accepted = forge.last("news", outcome="accepted")
    current = forge.last("page", view="validator", current=True)
    plain = forge.last("page", view="validator", current=False)
    stale = {"retrieved": 1, "start": 0, "next": 0, "slots": []}
    later = status | {"t": LATE, "sent": LATE}
    insisted, waited = (
        forge.last("insisted", promises="G5 C5"),
        forge.last("waited", promises="G10"),
    )
    ended = {"kind": "ended", "t": 0, "who": 0, "code": -6, "said": ""}
    spoilt = {"kind": "spoilt", "t": 0, "node": status["node"]}
    probe = {"kind": "probe", "t": 0, "promises": "N11", "what": "", "got": 1, "wanted": [0]}

    yield "G1", "a saved transaction is gone", forge.drop_row(saved["name"])
    yield "C1", "a saved transaction has moved", forge.change(saved, index=saved["index"] + 1)
    yield "C1", "a receipt has one true signature", forge.leave_one_signer()
    yield "G2", "a validator leaves out a slot", forge.thin_page("validator")
    yield "G3", "a batch is called invalid", forge.change(status, invalid_batches=1)
    yield "G4", "a current read is stale", forge.change(current, **stale)
    yield "G4", "a read goes beyond the prefix", forge.change(plain, retrieved=0)
    yield "G4", "a prefix shrinks", forge.add(later, later | {"retrieved": 1})
    yield "G5", "a client gets no receipt", forge.change(insisted, done=False)
    yield "G6", "what was accepted is gone", forge.drop_row(names_in(accepted, 1)[0])
    yield "G7", "a refused transaction is in the log", forge.change(saved, outcome="refused")
    yield "G8", "a transaction is in the log twice", forge.repeat_row(saved["name"])
    yield "G9", "bytes are changed", forge.repeat_row(saved["name"], data=1)
    yield "G10", "a validator ends by itself", forge.add(ended)
    yield "G10", "a validator does not serve all", forge.change(forge.last("served"), got=1)
    yield "G10", "no cue comes", forge.change(waited, seconds=None)
    yield "G11", "the chunks are over budget", forge.change(forge.last("chunks"), bytes=10**10)
    yield "G12", "a sound validator is accused", forge.change(status, accused=[9])
    yield "N1", "the cue comes early", forge.add(spoilt, status | {"retrieved": 1})
    yield "N11", "a probe gets another answer", forge.add(probe)


def about_payments(forge: Forger):
    paid = forge.last("pay", outcome="saved", gateway="g0")
    insisted, memory = forge.last("insisted", promises="P2"), forge.last("memory", who="g0")
    forgotten = paid | {"kind": "asked", "outcome": "absent", "sent": LATE, "t": LATE}

    yield "G13", "a reader counts a payment twice", forge.repeat_in_page("library")
    yield "G14", "a topic lacks a payment", forge.thin_page("library", topic="a")
    yield "P1", "a key has two envelopes", forge.repeat_row(paid["name"], whole=1)
    yield "P2", "a key stays pending", forge.change(insisted, done=False)
    yield "P3", "an answer changes by a byte", forge.add(paid | {"answer": 1})
    yield "P3", "what counts is called expired", forge.change(paid, outcome="expired")
    yield "P3", "a key is forgotten", forge.add(forgotten)
    yield "P4", "a gateway's page lacks a payment", forge.thin_page("gateway")
    yield "N27", "a gateway takes too much memory", forge.change(memory, mb=10**4)
    if any(it.get("view") == "export" for it in forge.events):
        yield "N32", "a table has a row twice", forge.repeat_in_page("export")


def try_forgeries(events, log, verdict):
    """Adds a mishap to the true record's `verdict` for each forgery that the judge lets pass."""
    forge = Forger(events, log)
    _FORGED[:] = [*about_validators(forge), *about_payments(forge)]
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
