#!/usr/bin/env python3
"""Prints how the batches of one gateway fared in a traced run, and which ones held up the others.

Run the lab with TIDELOG_LOG=info,tidelog_gateway=trace and --log-mb 4000, and then:

    scenarios/costs/batches.py out/logs/gateway-0-at-node-1.log --from 10

Times are in seconds from the run's first stream. A sending is printed as its lane, the MB a second
that the lane had stated, and the ms after the batch's first sending at which it was Sent, Received,
Dispersed, Certified, Parked and Ordered. X marks the closing of its stream.
"""

import argparse
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path

LINE = re.compile(r"(\S+) TRACE (\w+)\(?([0-9a-f]*)(.*)call=(\d+) validator=(\d+)(.*)")
SENT = re.compile(r"height=(\d+) bytes=(\d+)")
SPEED = re.compile(r"bytes_per_s: (\d+)")


@dataclass
class Sending:
    lane: int
    stated: float
    # How many of the stream's bytes end with it.
    end: int
    stages: dict[str, float]


@dataclass
class Batch:
    size: int
    sent_at: float
    sendings: list[Sending] = field(default_factory=list)
    digest: str | None = None

    def reached(self, stages: str) -> float:
        """When any sending first reached one of these stages, in ms after the first was sent."""
        times = (it.stages[stage] for it in self.sendings for stage in stages if stage in it.stages)
        return (min(times, default=float("inf")) - self.sent_at) * 1e3

    def __str__(self) -> str:
        def describe(it: Sending) -> str:
            times = (f"{name}{(at - self.sent_at) * 1e3:.0f}" for name, at in it.stages.items())
            return f"{it.lane}@{it.stated:.0f}:" + "".join(times).removeprefix("S0")

        return f"{self.sent_at:.1f} {self.size // 1000}K " + " ".join(map(describe, self.sendings))


def moment(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def read(log: Path) -> list[Batch]:
    logs = log.parent.glob("gateway-*.log")
    firsts = (next(filter(None, map(LINE.match, it.open())), None) for it in logs)
    start = min(moment(it[1]) for it in firsts if it)
    batches: dict[int, Batch] = {}
    streams: dict[str, list[tuple[Batch, Sending]]] = defaultdict(list)
    speeds: dict[int, float] = defaultdict(float)
    for line in filter(None, map(LINE.match, log.open())):
        at, event, word = moment(line[1]) - start, line[2], line[3]
        stream, lane = streams[line[5]], int(line[6])
        if event == "Advice" and (speed := SPEED.search(line[4])):
            speeds[lane] = int(speed[1]) / 1e6
        elif event == "sends" and (sent := SENT.search(line[7])) and int(sent[2]) > 0:
            batch = batches.setdefault(int(sent[1]), Batch(int(sent[2]), at))
            end = batch.size + (stream[-1][1].end if stream else 0)
            batch.sendings.append(Sending(lane, speeds[lane], end, {"S": at}))
            stream.append((batch, batch.sendings[-1]))
        elif event == "Received":
            for _, it in stream[-64:]:
                if it.end <= int(word):
                    it.stages.setdefault("R", at)
        elif event == "closes":
            for batch, it in stream[-64:]:
                if batch.reached("O") == float("inf"):
                    it.stages["X"] = at
        elif event in ("Dispersed", "Certified", "Parked", "Ordered"):
            # The trace names no digest beside a sending, but a lane takes them in order.
            known = [it for it in stream[-64:] if it[0].digest == word]
            new = [it for it in stream[-64:] if it[0].digest is None and "R" in it[1].stages]
            for batch, it in (known or new)[:1]:
                batch.digest = word
                it.stages.setdefault(event[0], at)
    return list(batches.values())


def spread(values: list[float]) -> str:
    values = sorted(it for it in values if it < float("inf"))
    return "/".join(f"{values[int(len(values) * it)]:.0f}" for it in (0.5, 0.9, 0.99) if values)


def show(batches: list[Batch], worst: int) -> None:
    gaps = [(later.sent_at - it.sent_at) * 1e3 for it, later in pairwise(batches)]
    steps = {"R": "RDCPO", "D": "DCPO", "C": "CPO", "P": "PO", "O": "O"}
    times = (f"{name} {spread([it.reached(s) for it in batches])}" for name, s in steps.items())
    print(f"p50/90/99 KB {spread([it.size / 1e3 for it in batches])} gap {spread(gaps)}", *times)
    lanes = Counter(it.sendings[0].lane for it in batches)
    hedges = sum(len(it.sendings) - 1 for it in batches)
    print("lanes", *(f"{lane}:{count}" for lane, count in lanes.most_common()), "hedges", hedges)
    # Those that blocks took last, a second apart at least, and those that were dispersed twice.
    shown: list[Batch] = []
    taken = [it for it in batches if it.reached("PO") < float("inf")]
    for batch in sorted(taken, key=lambda it: -it.reached("PO")):
        if len(shown) < worst and all(abs(it.sent_at - batch.sent_at) > 1 for it in shown):
            shown.append(batch)
    repeats = [it for it in batches if sum("D" in sent.stages for sent in it.sendings) > 1]
    shown += [it for it in repeats if it not in shown][:worst]
    for batch in sorted(shown, key=lambda it: it.sent_at):
        print(batch)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("log", type=Path)
    parser.add_argument("--from", dest="start", type=float, default=0)
    parser.add_argument("--until", type=float, default=float("inf"))
    parser.add_argument("--worst", type=int, default=8, help="how many late batches to print")
    parser.add_argument("--all", action="store_true", help="print every batch instead")
    args = parser.parse_args()
    chosen = [it for it in read(args.log) if args.start <= it.sent_at < args.until]
    if args.all:
        print(*chosen, sep="\n")
    else:
        show(chosen, args.worst)
