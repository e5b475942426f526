#!/usr/bin/env python3
"""Prints the processor time of each feature at each interface: interfaces.py BINARY COUNT BYTES

It pays COUNT sealed payments of so many BYTES in a cluster of `tidelog dev`, on its default ports.
A row gives the milliseconds of the caller, the gateway and the four validators for one item. The
servers' include what they spend when idle. It needs Linux, and the Python package.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import tidelog

CALLS = 100


def processor_seconds(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(it.read_text().split()[0]) for it in threads) / 1e9


def run(*arguments: str, out: str = os.devnull) -> None:
    with open(out, "wb") as file:
        subprocess.run([BINARY, *arguments], stdout=file, stderr=subprocess.DEVNULL, check=True)


def row(name: str, items: int, work: Callable[[], object]) -> None:
    def spent() -> list[float]:
        nodes = sum(map(processor_seconds, validators))
        return [sum(os.times()[:4]), processor_seconds(gateway_pid), nodes]

    before, began = spent(), time.monotonic()
    work()
    cells = (
        f"{1e3 * (end - start) / items:9.3f}" for start, end in zip(before, spent(), strict=True)
    )
    print(f"{name:34}", *cells, f"  {items} in {time.monotonic() - began:.1f} s", flush=True)


def calls(name: str, call: Callable[[int], object], count: int = CALLS) -> None:
    row(name, count, lambda: [call(it) for it in range(count)])


def now(later: int = 0) -> str:
    return (datetime.now(UTC) + timedelta(seconds=later)).isoformat(timespec="milliseconds")


def retire_keys() -> None:
    for seat in range(2):
        config = ["--config", f".tidelog/node-{seat}/node.toml"]
        before = set(Path().glob("*.member"))
        run("charter", "rotate", *config)
        (member,) = set(Path().glob("*.member")) - before
        run("charter", "draft", "--seat", f"{seat}={member}", out="next.charter")
        for voter in range(4):
            run(
                "charter", "approve", "next.charter", "--config", f".tidelog/node-{voter}/node.toml"
            )
        run("charter", "submit", "next.charter", "approvals")
        run("charter", "update", ".tidelog/cluster.toml")


def measure(count: int, size: int) -> None:
    gateway = tidelog.Gateway("http://127.0.0.1:7408")
    cluster = tidelog.Cluster.load(".tidelog/cluster.toml")
    gateway.pay("first", b"1")
    since, topic = now(-1), ["--topic", "payer-1"]
    Path("lines").write_text("".join(f"{it:0{size}}\n" for it in range(count)))
    few = min(count, 2000)
    Path("few").write_text("".join(f"{it:0{size}}\n" for it in range(few)))
    row("submit --lines", count, lambda: run("submit", "--lines", "lines", "--key", "a", *topic))
    row("the same again", count, lambda: run("submit", "--lines", "lines", "--key", "a", *topic))
    until = now()
    with_receipts = ["--lines", "few", "--key", "b", "--receipt", "receipts"]
    row("submit --lines --receipt", few, lambda: run("submit", *with_receipts))
    calls("submit", lambda it: run("submit", "1" * min(size, 9999), "--key", f"c{it}"), 10)
    calls("Gateway.pay", lambda it: gateway.pay(f"d{it}", b"1" * size), 10)
    calls("Gateway.status", lambda it: gateway.status(f"a/{it}"))
    calls("Gateway.cancel", lambda it: gateway.cancel(f"e{it}"), 10)

    row("read", count + few, lambda: run("read", "--current"))
    row("read --json", count + few, lambda: run("read", "--json"))
    row("read --topic", count, lambda: run("read", *topic))
    row("Gateway.read by topic", count, lambda: list(gateway.read(topic="payer-1")))
    calls("read --since --limit 1", lambda _: run("read", "--since", until, "--limit", "1"), 10)
    entries = list(gateway.read(topic="payer-1"))[:: max(1, count // CALLS)]
    calls("Gateway.receipt", lambda it: gateway.receipt(entries[it].slot, entries[it].index))
    calls("receipt", lambda it: run("receipt", f"{entries[it].slot}.{entries[it].index}"), 10)
    calls("status", lambda _: run("status"), 10)

    period = ["--since", since, "--until", until]
    row("statement", count, lambda: run("statement", *topic, *period, out="statement"))
    row("Gateway.statement", count, lambda: gateway.statement("payer-1", since, until))
    row("verify, a statement", count, lambda: run("verify", "statement"))
    row("verify_statement", count, lambda: tidelog.verify_statement(cluster, "statement", id))
    receipts = [json.loads(it) for it in Path("receipts").read_text().splitlines()]
    row("verify, receipts", few, lambda: run("verify", "receipts"))
    calls("Gateway.verify", lambda it: gateway.verify(receipts[it]))
    calls("verify_payment", lambda it: tidelog.verify_payment(cluster, receipts[it]))
    retire_keys()
    row("verify, receipts, retired keys", few, lambda: run("verify", "receipts"))
    row("verify, a statement, retired keys", count, lambda: run("verify", "statement"))
    calls("Gateway.verify, retired keys", lambda it: gateway.verify(receipts[it]))
    calls("Gateway.status, retired keys", lambda it: gateway.status(f"a/{it}"))
    row("verify --renew", few, lambda: run("verify", "--renew", "receipts"))


if __name__ == "__main__":
    BINARY = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        with subprocess.Popen([BINARY, "dev"], stdout=subprocess.DEVNULL) as dev:
            try:
                tidelog.Gateway("http://127.0.0.1:7408").pay("ready", b"1")
                threads = Path(f"/proc/{dev.pid}/task").glob("*/children")
                children = [int(pid) for it in threads for pid in it.read_text().split()]
                (gateway_pid,) = (
                    it
                    for it in children
                    if b"\0gateway\0" in Path(f"/proc/{it}/cmdline").read_bytes()
                )
                validators = [it for it in children if it != gateway_pid]
                measure(int(sys.argv[2]), int(sys.argv[3]))
            finally:
                dev.terminate()
