"""A record, sorted for the rules."""

import tomllib
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from promises.harness.record import Log, shown, shown_sealed
from promises.judge.epochs import Epochs
from promises.judge.proofs import follow_chains


def names_in(sending: dict, count: int) -> list[str]:
    """A stream numbers what it sends, and is answered in ranges of those numbers."""
    return [f"{sending['prefix']}-{sending['first'] + at}" for at in range(count)]


class History:
    def __init__(self, events: list[dict], log: Log):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.cluster = tomllib.loads("".join(it["file"] for it in self.of["cluster"]))
        self.epochs = Epochs(self.cluster, [it["proof"] for it in self.of["handover"]])
        # An account keeps the name under which it was first listed.
        listed = [it for epoch in self.epochs.all[::-1] for it in epoch.get("payer", [])]
        self.payers = {it["account"]: it["name"] for it in listed}
        self.accounts = {it["gateway"]: it["account"] for it in self.of["gateway"]}
        self._spoilt_folders = defaultdict(list)
        for it in self.of["folder"]:
            self._spoilt_folders[it["gateway"]].append(it["t"])

        # The final log has the slots before `end`. It is whole if those are all that were ordered.
        final = self.of["final"][0] if self.of["final"] else {"next": None, "is_whole": False}
        self.end, self.is_whole = final["next"], final["is_whole"]
        self.log, self.headers, self.marks, self.blocks = log
        self.block_of = {
            first + at: block for first, block in self.blocks.items() for at in range(block.count)
        }
        self.at = {(it.slot, it.index): it for it in self.log}
        # By slot, the marks that the judge itself gives to the batches that count (rule X4).
        self.counted = follow_chains(self.epochs.of_slot, self.headers)
        self._sort_rows()

        # Every attempt, whether it was a request of its own or part of a stream.
        self.plain = list(self.of["submit"])
        self.paid = self.of["pay"] + self.of["asked"]
        # The size of all that was sent, by its name.
        self.sizes = {}
        self._unfold_streams()
        self.sizes |= {it["name"]: it["size"] for it in self.of["submit"] + self.of["pay"]}
        self.paid.sort(key=lambda it: it["t"])
        saves = sorted((it["t"], it["slot"] + 1) for it in self.saved())
        self._save_times = [time for time, _ in saves]
        self._saved_ends = [0, *accumulate((end for _, end in saves), max)]

    def _sort_rows(self):
        # The plain transactions by their names, and what has used up each account's keys.
        self.copies, self.records = defaultdict(list), defaultdict(list)
        # Among the latter, an expired payment `cancels` too, and keeps its `not_after`.
        # What readers are shown, each with its checksum: payments, and those with all that is plain.
        self.payments, self.entries = [], []
        # The latter as a node shows them, which opens nothing.
        self.unopened = []
        for it in filter(self.means_something, self.log):
            if (account := self.account_at(it.slot)) is None or it.key is None:
                self.copies[it.name].append(it)
                self.entries.append(it)
                self.unopened.append(it)
                continue
            it = it._replace(cancels=True) if self.has_expired(it) else it
            self.records[account, it.key.decode(errors="replace")].append(it)
            if not it.cancels:
                data = shown(it.data, self.payers[account], it.key, it.topics, it.not_after)
                self.payments.append(entry := it._replace(data=data))
                self.entries.append(entry)
                sealed = it._replace(data=shown_sealed(self.payers[account], it.topics))
                self.unopened.append(sealed if it.is_sealed else entry)

    def account_at(self, slot: int) -> int | None:
        return self.counted[slot]["account"] if slot in self.counted else None

    def has_expired(self, row) -> bool:
        return row.not_after is not None and self.block_of[row.slot].time > row.not_after

    def means_something(self, row) -> bool:
        """An envelope does only in a batch that counts, and nothing does in a stale one (rule X5).

        A deadline that has not passed also takes a checked block (rule T7).
        """
        if row.slot in self.counted:
            return row.not_after is None or self.has_expired(row) or self.block_of[row.slot].checked
        return row.key is None and "payer" not in self.headers[row.slot].get("part", {})

    def reason_of(self, row) -> str | None:
        """Why a row that has used up a key pays nothing."""
        if row.slot in self.counted and self.has_expired(row):
            return "late"
        return "cancellation" if row.cancels else None

    def wall(self, time: float) -> float:
        """What a right clock showed at that time of the record."""
        return (self.of["clock"][0]["wall"] + time) * 1000

    def folder_of(self, attempt: dict) -> tuple | None:
        """Names the folder that gave this answer, unless that was spoilt while the request ran."""
        times = self._spoilt_folders[attempt["gateway"]]
        number = bisect_right(times, attempt["sent"])
        return (attempt["gateway"], number) if number == bisect_right(times, attempt["t"]) else None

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
            common = {"gateway": it["gateway"], "under": "", "topic": "bulk"}
            for name, (outcome, slot, index) in zip(names, it["outcomes"], strict=True):
                facts = {"key": name, "outcome": outcome, "slot": slot, "index": index, **common}
                self.paid.append(attempt(name, it, **facts) | {"sent": it["sent"]})

    def saved(self) -> list[dict]:
        return [it for it in self.plain + self.paid if it["outcome"] == "saved"]

    def slots_saved_before(self, time: float) -> int:
        """How far the log must reach by then, given all that clients had been told."""
        return self._saved_ends[bisect_left(self._save_times, time)]

    def is_mirror(self, who: int | str) -> bool:
        return isinstance(who, int) and who not in self.epochs.seats

    def was_spoilt(self, node: int, after=0, before=1e9) -> bool:
        """Whether its disk was emptied, damaged or put back between those times."""
        return any(it["node"] == node and after <= it["t"] <= before for it in self.of["spoilt"])
