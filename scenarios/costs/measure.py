#!/usr/bin/env python3
"""Prints what a validator and a mirror cost in processor time, from runs of the scenarios beside this file.

scenarios/costs/measure.py target/release/tidelog-lab batch download idle
"""

import argparse
import gzip
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

Record = dict[str, Any]


@dataclass
class Rates:
    """A node's mean second."""

    cpu_ms: float
    batches: float
    bytes_read: float


def run(lab: str, name: str, *ordering: str) -> Record:
    scenario = Path(__file__).with_name(f"{name}.toml")
    with tempfile.TemporaryDirectory() as out:
        command = [lab, "run", scenario, "--data", "/dev/shm", "--out", out]
        command += [f"--ordering={setting}" for setting in ordering]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if ended.returncode != 0:
            print(ended.stdout or ended.stderr, file=sys.stderr)
        if ended.returncode not in (0, 1):
            sys.exit(ended.returncode)
        return json.loads(gzip.decompress(Path(out, "machine-0.record.json.gz").read_bytes()))


def rates(record: Record, nodes: range, seconds: range) -> Rates:
    def growth(field: str) -> float:
        statuses = [record["seen"]["statuses"][str(node)] for node in nodes]
        return mean(it[seconds.stop][field] - it[seconds.start][field] for it in statuses) / len(
            seconds
        )

    percents = [record["outside"]["nodes"][str(node)]["cpu_percent"] for node in nodes]
    cpu_ms = 10 * mean(it[second] for it in percents for second in seconds)
    return Rates(cpu_ms, growth("ordered"), 1000 * growth("read_kb"))


def batch(lab: str) -> str:
    """Both runs have the same bytes and the same pace of blocks, so their difference is the batches'."""
    records = (
        run(lab, "batches-32", "block_interval_ms=250", f"batch_interval_ms={ms}")
        for ms in (240, 60)
    )
    few, many = (rates(it, range(16, 32), range(2, 8)) for it in records)
    each = (many.cpu_ms - few.cpu_ms) / (many.batches - few.batches)
    runs = " and ".join(f"{it.cpu_ms:.0f} ms for {it.batches:.0f}" for it in (few, many))
    return f"{each:.3f} ms for each batch, from {runs}"


def download(lab: str) -> str:
    mirror = rates(run(lab, "download-16"), range(16, 17), range(5, 13))
    each = 1e6 * mirror.cpu_ms / mirror.bytes_read
    return f"{each:.2f} ns for each byte downloaded, at {mirror.bytes_read / 1e6:.0f} MB/s"


def idle(lab: str) -> str:
    record = run(lab, "idle-128")
    still, trickle = (rates(record, range(1, 128), it) for it in (range(5, 65), range(67, 77)))
    nearly = f"{trickle.cpu_ms:.1f} with {trickle.batches:.1f} batches"
    return f"{still.cpu_ms:.1f} ms a second when idle, and {nearly}"


if __name__ == "__main__":
    costs = {it.__name__: it for it in (batch, download, idle)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the path of tidelog-lab")
    parser.add_argument("costs", nargs="+", choices=costs)
    arguments = parser.parse_args()
    for cost in arguments.costs:
        print(costs[cost](arguments.lab), flush=True)
