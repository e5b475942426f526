"""Times the restoring of an empty disk, from logs of several lengths.

    python3 checks/restore.py target/release/tidelog --slots 5000 50000

The validators only vote, one mirror has shards, and old blocks and batches are in the archives. Each
length gets one line, with the bytes that the new disk has downloaded beside its share of the log.
"""

import argparse
import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

# As many slots and blocks as it can make, so that a long log takes minutes.
QUICK = "[ordering]\nbatch_interval_ms = 1\nblock_interval_ms = 1\nvote_delay_ms = 0\n"
LIMITS = {"node": "blocks_mb = 2", "mirror": "blocks_mb = 2", "shard": "whole_log_mb = 32"}
BULK = 2


class Cluster:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        sizes = ["--nodes", args.nodes, "--mirrors", 1, "--shards", args.shards]
        where = ["--dir", folder, "--base-port", args.base_port]
        command = map(str, [args.program, "dev", "--no-run", *sizes, *where])
        subprocess.run(list(command), check=True, capture_output=True)
        self.configs = {int(it.parent.name.split("-")[1]): it for it in folder.glob("*/node.toml")}
        self.ports = {}
        for node, config in self.configs.items():
            role, text = config.parent.name.split("-")[0], config.read_text()
            text = text.replace("[limits]", f"[limits]\n{LIMITS[role]}")
            text = text.replace("[ordering]\n", "") + QUICK * (role == "node")
            config.write_text(text)
            self.ports[node] = int(re.findall(r'clients = ".*:(\d+)"', text)[0])

    def start(self, node: int) -> None:
        role = "node" if node < self.args.nodes else "mirror"
        with (self.folder / f"{node}.log").open("ab") as log:
            command = [self.args.program, role, "--config", self.configs[node]]
            self.running[node] = subprocess.Popen(command, stderr=log)

    def kill(self, node: int) -> None:
        process = self.running.pop(node)
        process.kill()
        process.wait()

    def ask(self, node: int, path: str, body: bytes | None = None) -> dict[str, Any]:
        """The answer, which is empty if there was none."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=30)
        try:
            connection.request("POST" if body else "GET", path, body)
            answer = connection.getresponse()
            return dict(json.load(answer)) if answer.status == 200 else {}
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def until(self, node: int, holds: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
        while not ((status := self.ask(node, "/v1/status")) and holds(status)):
            if self.running[node].poll() is not None:
                raise SystemExit((self.folder / f"{node}.log").read_text())
            time.sleep(0.1)
        return status

    def grow(self, slots: int) -> int:
        """Saves transactions until the log has so many slots, and returns their bytes."""
        is_done, saved = threading.Event(), []

        def submit(node: int) -> None:
            while not is_done.is_set():
                if self.ask(node, "/v1/transactions", b"x" + os.urandom(self.args.bytes)):
                    saved.append(self.args.bytes)

        nodes = list(range(self.args.nodes)) * self.args.clients
        threads = [threading.Thread(target=submit, args=(it,), daemon=True) for it in nodes]
        for thread in threads:
            thread.start()
        self.until(1, lambda it: it["ordered"] >= slots)
        is_done.set()
        for thread in threads:
            thread.join()
        return sum(saved)

    def restore(self, log_bytes: int) -> str:
        before = self.until(1, bool)
        self.until(self.args.nodes, lambda it: it["retrieved"] >= before["ordered"])
        self.kill(0)
        shutil.rmtree(self.configs[0].parent / "data")
        began = time.monotonic()
        self.start(0)
        self.until(0, lambda it: it["state"] == "voting")
        after = self.until(0, lambda it: it["unrestored_slots"] == 0)
        took, slots = time.monotonic() - began, before["ordered"]
        share = log_bytes / ((self.args.nodes - 1) // 3 + 1)
        return (
            f"{slots} slots, {before['block']} blocks, {log_bytes / 1e6:.0f} MB: "
            f"downloaded {after['channels'][BULK]['received_bytes'] / 1e6:.0f} MB "
            f"for a share of {share / 1e6:.0f} MB in {took:.1f} s, {slots / took:.0f} slots/s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--slots", type=int, nargs="+", default=[5000, 50_000])
    parser.add_argument("--bytes", type=int, default=20_000, help="of a transaction")
    parser.add_argument("--clients", type=int, default=8, help="at each validator")
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=7400)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster, log_bytes = Cluster(args, Path(folder) / "cluster"), 0
        try:
            for node in cluster.configs:
                cluster.start(node)
            cluster.until(0, lambda it: it["state"] == "voting")
            for slots in args.slots:
                log_bytes += cluster.grow(slots)
                print(cluster.restore(log_bytes), flush=True)
        finally:
            for node in list(cluster.running):
                cluster.kill(node)


if __name__ == "__main__":
    main()
