"""How fast one Python process gets transactions saved, with every proof verified, and reads them back.

    cargo build --release && pip install ./clients/python
    python clients/python/benchmark.py [--nodes 4] [--count 500000] [--rate 10000] [--calls 5000]

It runs a cluster of its own on this machine. Without `--rate` it sends as fast as it can.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice
from statistics import quantiles
from tempfile import TemporaryDirectory

from tidelog import Client, Cluster, Gateway

THREADS = 32


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--tidelog", default="target/release/tidelog", help="the binary")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--count", type=int, default=500_000)
    parser.add_argument("--calls", type=int, default=5000, help="of `submit`, and of `pay`")
    parser.add_argument("--bytes", type=int, default=250, help="of each transaction")
    parser.add_argument("--rate", type=float, help="transactions a second to offer")
    parser.add_argument("--compact", action="store_true", help="ask for compact receipts")
    args = parser.parse_args()

    with TemporaryDirectory() as folder:
        dev = [
            args.tidelog,
            "dev",
            "--dir",
            folder,
            f"--nodes={args.nodes}",
            f"--base-port={args.base_port}",
        ]
        subprocess.run([*dev, "--no-run"], check=True, capture_output=True)
        with subprocess.Popen(dev, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                client = Client(Cluster.load(f"{folder}/cluster.toml"))
                measure_calls(client, Gateway(f"127.0.0.1:{args.base_port + 2 * args.nodes}"), args)
                measure_stream(client, args)
            finally:
                cluster.terminate()


def measure_calls(client: Client, gateway: Gateway, args: argparse.Namespace) -> None:
    data = [os.urandom(args.bytes) for _ in range(args.calls)]
    client.submit(b"the validators are up")
    with ThreadPoolExecutor(THREADS) as pool:
        with timed("Client.submit", args.calls):
            sum(1 for _ in pool.map(client.submit, data))
        first = gateway.pay("the gateway is up", b"0").slot + 1
        with timed("Gateway.pay", args.calls):
            sum(1 for _ in pool.map(gateway.pay, map(str, range(args.calls)), data))
    readers = {"Gateway.follow": gateway.follow(first), "Client.entries": client.entries(first)}
    for name, reader in readers.items():
        with timed(name, args.calls):
            entries = list(islice(reader, args.calls))
        assert sorted(it.data for it in entries) == sorted(data)


def measure_stream(client: Client, args: argparse.Namespace) -> None:
    first = client.submit(b"the cluster is up")
    offered: list[float] = []
    latencies: list[float] = []
    start = time.perf_counter()

    def transactions() -> Iterator[bytes]:
        for number in range(args.count):
            now = time.perf_counter()
            due = start + number / args.rate if args.rate else now
            if due > now:
                time.sleep(max(due - now, 0.001))
            offered.append(due)
            yield os.urandom(args.bytes)

    with timed("Client.stream", args.count):
        for number, _ in enumerate(client.stream(transactions(), compact=args.compact)):
            latencies.append(time.perf_counter() - offered[number])
    percentiles = quantiles(latencies, n=100)
    print(f"its latency: p50 {percentiles[49]:.3f} s, p99 {percentiles[98]:.3f} s")

    with timed("Client.follow", args.count):
        sum(1 for _ in islice(client.follow(first.slot + 1), args.count))


@contextmanager
def timed(what: str, count: int) -> Iterator[None]:
    start, processor = time.perf_counter(), time.process_time()
    yield
    rate, cost = count / (time.perf_counter() - start), (time.process_time() - processor) / count
    print(f"{what}: {rate:.0f} tx/s, at {cost * 1e6:.1f} µs of processor each")


if __name__ == "__main__":
    main()
