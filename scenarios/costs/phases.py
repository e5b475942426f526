#!/usr/bin/env python3
"""Prints where the time of a traced run went: phase by phase, machine by machine, and against the limit.

On each machine, beside and after a run with TIDELOG_LOG=info,steps=debug and --log-mb 4000:

    scenarios/costs/phases.py sample out --seconds 20
    scenarios/costs/phases.py condense out

Then, with the folders of all machines in one place:

    scenarios/costs/phases.py table alpha-out bravo-out --from 10 --until 60
"""

import argparse
import gzip
import json
import re
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate
from pathlib import Path
from statistics import mean
from typing import Any

Json = dict[str, Any]
STEP = re.compile(
    r"(\S+) DEBUG (sent (?:offer|proposal|lock|commit|cut|view-change)"
    r"|got (?:vote|want-cut)|block|retrieved|proposing) (.*)"
)
# A smaller chunk is of a batch with no payments.
LEAST_CHUNK = 100


def condense(log: Path) -> Json:
    """The moments, in Unix milliseconds, that the table needs of one node."""
    batches: Json = {}
    # The views that it has led, each under its instance and number.
    views: Json = {}
    steps: Json = {"batches": batches, "blocks": {}, "retrieved": [], "led": [], "views": views}
    lane = log.stem.removeprefix("node-") + ":"
    for line in filter(None, map(STEP.match, log.open(errors="replace"))):
        at, words = round(datetime.fromisoformat(line[1]).timestamp() * 1e3), line[3].split()
        match line[2]:
            case "sent offer":
                batches.setdefault(words[0], {"at": at, "bytes": int(words[1]), "votes": {}})
            case "got vote" if batch := batches.get(words[0]):
                batch["votes"].setdefault(words[2], at - batch["at"])
            case "block":
                steps["blocks"][words[0]] = [at, len(words) - 1]
                for height in (it.removeprefix(lane) for it in words if it.startswith(lane)):
                    batches.get(height, {})["block"] = words[0]
            case "retrieved":
                steps["retrieved"].append([int(words[0]), at])
            case "sent proposal":
                steps["led"].append(at)
            case "proposing":
                lanes = {"early": int(words[2]), "claimed": int(words[3])}
                views[":".join(words[:2])] = {"at": at, **lanes}
            case "got want-cut" | "sent cut" if view := views.get(":".join(words[:2])):
                view[line[2]] = view.get(line[2], 0) + 1
            case "sent lock" | "sent commit" | "sent view-change" if view := views.get(
                ":".join(words[:2])
            ):
                view.setdefault(line[2], at - view["at"])
    return steps


def counters() -> Iterator[tuple[str, int, int]]:
    """Each thread's and each disk's name, with the nanoseconds that it has worked and has queued."""
    for task in Path("/proc").glob("[0-9]*/task/*"):
        try:
            command = task.joinpath("cmdline").read_text(errors="replace").split("\0")
            thread = task.joinpath("comm").read_text().strip()
            ran, queued, _ = map(int, task.joinpath("schedstat").read_text().split())
        except OSError:
            continue
        program = Path(command[0]).name or "kernel"
        role = command[1] if program == "tidelog" else program
        yield f"{role}/{thread}/{task.name}", ran, queued
    for disk in map(str.split, Path("/proc/diskstats").open()):
        yield f"disk/{disk[2]}/0", int(disk[12]) * 10**6, 0


def sample(seconds: int) -> Json:
    """The share of so many seconds in which each thread and each disk worked, and queued."""
    before = {name: spent for name, *spent in counters()}
    time.sleep(seconds)
    shares = {
        name: [(now - then) / seconds / 1e9 for now, then in zip(spent, before.get(name, [0, 0]))]
        for name, *spent in counters()
    }
    return {name: share for name, share in shares.items() if share[0] > 0.001}


def quantile(values: Iterable[float], share: float) -> float:
    return weighted([(it, 1) for it in values], share)


def weighted(pairs: Iterable[tuple[float, float]], share: float) -> float:
    ordered = sorted(pairs)
    sums = list(accumulate(weight for _, weight in ordered))
    return ordered[bisect_left(sums, share * sums[-1])][0] if ordered else float("nan")


def counted(histogram: Json) -> Iterator[tuple[float, float]]:
    """The waits of one of the lab's histograms, whose buckets double in width from 256 ms on."""
    ms, counts = histogram["counts"]
    for count in counts:
        yield ms, count
        ms += 1 << max(0, ms.bit_length() - 8)


def row(*cells: object) -> None:
    texts = (f"{it:,.0f}" if isinstance(it, float) else str(it) for it in cells)
    print("|", " | ".join(texts), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


@dataclass
class Phase:
    """For each batch or block, its weight and when each machine had finished."""

    name: str
    finishes: list[tuple[float, dict[int, float]]]

    def show(self) -> None:
        cells = []
        for share in (0.5, 0.9, 1.0):
            times = [(quantile(at.values(), share), weight) for weight, at in self.finishes if at]
            cells.append(f"{weighted(times, 0.5):,.0f} / {weighted(times, 0.99):,.0f}")
        row(self.name, *cells)

    def last(self) -> list[tuple[int, float]]:
        """The machines that were last most often, with how often."""
        counts = Counter(max(at, key=at.__getitem__) for _, at in self.finishes if at)
        return [(node, count / counts.total()) for node, count in counts.most_common(4)]


class Run:
    def __init__(self, folders: list[Path], seconds: slice) -> None:
        def load(pattern: str) -> Iterator[tuple[Path, Json]]:
            paths = (path for folder in folders for path in folder.glob(pattern))
            return ((path, json.loads(gzip.decompress(path.read_bytes()))) for path in paths)

        self.seconds = seconds
        self.records = [record for _, record in load("*.record.json.gz")]
        self.groups = [it for record in self.records for it in record["seen"]["groups"]]
        self.samples = [shares for _, shares in load("threads.json.gz")]
        self.steps = {int(path.name.split(".")[0]): it for path, it in load("*.steps.json.gz")}
        self.hosts = {
            int(node): record["outside"]
            for record in self.records
            for node in record["outside"]["nodes"]
        }
        self.validators = [node for node, steps in self.steps.items() if steps["batches"]]
        batches = [
            (node, batch)
            for node, steps in self.steps.items()
            for batch in steps["batches"].values()
            if batch["bytes"] >= LEAST_CHUNK and "block" in batch
        ]
        start = min(batch["at"] for _, batch in batches)
        self.moments = range(start + seconds.start * 1000, start + seconds.stop * 1000)
        self.batches = [(node, batch) for node, batch in batches if batch["at"] in self.moments]

    def over(self, series: list[float]) -> float:
        return mean(series[self.seconds] or [0.0])

    def phases(self) -> list[Phase]:
        def arrivals(batch: Json) -> dict[int, float]:
            blocks = ((node, self.steps[node]["blocks"]) for node in self.validators)
            number = batch["block"]
            return {node: it[number][0] - batch["at"] for node, it in blocks if number in it}

        def votes(batch: Json) -> dict[int, float]:
            return {int(voter): after for voter, after in batch["votes"].items()}

        # A mirror has a block's contents once it has all slots up to that block's last.
        lags: dict[str, dict[int, float]] = defaultdict(dict)
        for node, steps in self.steps.items():
            end = 0
            for number, (at, slots) in steps["blocks"].items():
                end += slots
                found = bisect_left(steps["retrieved"], [end, 0])
                if at in self.moments and found < len(steps["retrieved"]):
                    lags[number][node] = steps["retrieved"][found][1] - at
        return [
            Phase("first offer to vote", [(it["bytes"], votes(it)) for _, it in self.batches]),
            Phase("first offer to block", [(it["bytes"], arrivals(it)) for _, it in self.batches]),
            Phase("block to contents, at mirrors", [(1, it) for it in lags.values()]),
        ]

    def limit_ms(self, leader: int) -> tuple[float, float]:
        """The median and the p99 of payments that wait for nothing but distance.

        A batch reaches the leader, two rounds of votes follow, and f + 1 validators ack the block.
        """

        def way(a: int, b: int) -> float:
            return self.hosts[a]["machine"]["round_trips_us"].get(str(b), 0) / 2e3

        faulty = (len(self.validators) - 1) // 3
        rounds = 4 * sorted(way(leader, it) for it in self.validators)[-faulty - 1]
        waits = []
        for group in self.groups:
            home = group["node"]
            acks = sorted(way(leader, it) + way(it, home) for it in self.validators)[faulty]
            waits.append((way(home, leader) + rounds + acks, sum(group["due"][self.seconds])))
        return weighted(waits, 0.5), weighted(waits, 0.99)

    def show_limit(self) -> None:
        led = {node: sum(at in self.moments for at in it["led"]) for node, it in self.steps.items()}
        leaders = {"the best leader": min(self.validators, key=self.limit_ms)}
        leaders["the one that led most"] = max(led, key=led.__getitem__)
        for name, leader in leaders.items():
            row(f"distance alone, under {name} ({leader})", *self.limit_ms(leader))

    def show_machines(self) -> None:
        def share_of_link(node: int, way: str) -> float:
            series = self.hosts[node]["nodes"][str(node)]
            rates = zip(series[way], series["down_cap_kbps"])
            return self.over([100 * kbps / cap for kbps, cap in rates if cap])

        def of_machine(name: str) -> list[float]:
            return [self.over(it["outside"]["machine"][name]) for it in self.records]

        shares = {
            "cores busy, with what was stolen": of_machine("busy_percent"),
            "cores stolen": of_machine("steal_percent"),
            "cores waiting for the disk": of_machine("io_wait_percent"),
            "uplink, of the downlink's cap": [share_of_link(it, "up_kbps") for it in self.hosts],
            "downlink": [share_of_link(it, "down_kbps") for it in self.hosts],
        }
        heading("share of the time, %", "median machine", "90%", "highest")
        for name, values in shares.items():
            row(name, *(float(quantile(values, it)) for it in (0.5, 0.9, 1.0)))

    def show_threads(self) -> None:
        kinds: dict[str, list[list[list[float]]]] = defaultdict(list)
        for shares in self.samples:
            here = defaultdict(list)
            for name, share in shares.items():
                here[re.sub(r"(?<=kworker).*|[\d:-]*/\d+$", "", name)].append(share)
            for kind, threads in here.items():
                kinds[kind].append(threads)
        heading(
            "% of one core or disk", "machines", "median", "highest", "busiest thread", "queued"
        )
        totals = {
            kind: [100 * sum(it[0] for it in of) for of in each] for kind, each in kinds.items()
        }
        for kind in sorted(totals, key=lambda it: -max(totals[it]))[:16]:
            busiest = 100 * max(it[0] for threads in kinds[kind] for it in threads)
            queued = quantile((100 * sum(it[1] for it in of) for of in kinds[kind]), 0.5)
            ran = totals[kind]
            row(kind, len(ran), quantile(ran, 0.5), max(ran), busiest, queued)

    def show_last(self, phases: list[Phase]) -> None:
        heading(
            "last in", "node", "how often, %", "busy, %", "stolen, %", "downlink, Mbps", "far, ms"
        )
        for phase in phases:
            for node, share in phase.last():
                machine, series = self.hosts[node]["machine"], self.hosts[node]["nodes"][str(node)]
                cores = [float(self.over(machine[it])) for it in ("busy_percent", "steal_percent")]
                cap = self.over([it or 0 for it in series["down_cap_kbps"]]) / 1e3
                far = quantile(machine["round_trips_us"].values(), 0.5) / 1e3
                row(phase.name, node, 100 * share, *cores, cap, far)

    def show(self) -> None:
        waits = [
            it
            for group in self.groups
            for of in group["latency"][self.seconds]
            for it in counted(of)
        ]
        heading("until saved, ms", "median", "p99")
        row("measured", float(weighted(waits, 0.5)), float(weighted(waits, 0.99)))
        if all(it["machine"]["round_trips_us"] for it in self.hosts.values()):
            self.show_limit()
        phases = self.phases()
        heading("median / p99, ms", "half of the machines", "90%", "the last")
        for phase in phases:
            phase.show()
        self.show_machines()
        self.show_threads()
        self.show_last(phases)


def save(path: Path, value: Json) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(json.dumps(value).encode()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["sample", "condense", "table"])
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--from", dest="start", type=int, default=10)
    parser.add_argument("--until", type=int, default=60)
    args = parser.parse_args()
    folder = args.folders[0]
    if args.what == "sample":
        save(folder / "threads.json.gz", sample(args.seconds))
    elif args.what == "condense":
        for log in folder.glob("logs/node-*.log"):
            save(folder / f"{log.stem.removeprefix('node-')}.steps.json.gz", condense(log))
    else:
        Run(args.folders, slice(args.start, args.until)).show()


if __name__ == "__main__":
    main()
