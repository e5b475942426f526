"""A record, sorted for the rules."""

from collections import defaultdict

from outside.envelopes import LONGEST


def is_valid(copy) -> bool:
    """Whether this copy of a payment lies in a slot where it may count (rule E2)."""
    return 0 <= copy.expiry - copy.slot < copy.lifetime <= LONGEST


def names_in(sending: dict, count: int) -> list[str]:
    """A stream numbers what it sends, and is answered in ranges of those numbers."""
    return [f"{sending['prefix']}-{sending['first'] + at}" for at in range(count)]


class History:
    def __init__(self, events: list[dict], log: list):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)

        # The final log has the slots before `end`. It is whole if those are all that were ordered.
        final = self.of["final"][0] if self.of["final"] else {"next": None, "is_whole": False}
        self.log, self.end, self.is_whole = log, final["next"], final["is_whole"]
        self.at = {(it.slot, it.index): it for it in log}
        self.copies = defaultdict(list)
        for it in log:
            self.copies[it.name].append(it)

        # Plain transactions, and the first valid copy of each payment (rule E3).
        self.counting, seen = [], set()
        for it in log:
            if it.key is None or is_valid(it) and (it.name, it.whole) not in seen:
                self.counting.append(it)
                seen.add((it.name, it.whole))

        # Every attempt, whether it was a request of its own or part of a stream.
        self.plain = list(self.of["submit"])
        self.paid = self.of["pay"] + self.of["asked"]
        # The size of all that was sent, by its name.
        self.sizes = {}
        self._unfold_streams()
        self.sizes |= {it["name"]: it["size"] for it in self.of["submit"] + self.of["pay"]}
        self.paid.sort(key=lambda it: it["t"])

    def _unfold_streams(self):
        sendings = {}
        for it in self.of["streamed"] + self.of["group"]:
            sendings |= dict.fromkeys(names_in(it, it["count"]), it)
        self.sizes |= {name: it["size"] for name, it in sendings.items()}

        def attempt(name, answered, **facts):
            return {"name": name, "sent": sendings[name]["t"], "t": answered["t"], **facts}

        for it in self.of["news"]:
            for at, name in enumerate(names_in(it, it["count"])):
                where = {"slot": it.get("slot"), "index": it.get("index", 0) + at}
                node = sendings[name]["node"]
                self.plain.append(attempt(name, it, node=node, outcome=it["outcome"], **where))
        for it in self.of["answered"]:
            names = names_in(it, len(it["outcomes"]))
            for name, (outcome, slot, index) in zip(names, it["outcomes"]):
                facts = {"gateway": sendings[name]["gateway"], "under": "P1", "outcome": outcome}
                self.paid.append(attempt(name, it, slot=slot, index=index, **facts))

    def saved(self) -> list[dict]:
        return [it for it in self.plain + self.paid if it["outcome"] == "saved"]

    def was_spoilt(self, node: int, after=0, before=1e9) -> bool:
        """Whether its disk was emptied, damaged or put back between those times."""
        return any(it["node"] == node and after <= it["t"] <= before for it in self.of["spoilt"])
