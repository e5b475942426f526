"""A cluster of four real validators for each test that asks for one.

TIDELOG names the binary. Without it, `cargo build` must have made one.
"""

import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from tidelog import Client, Cluster
from tidelog.port import Port

TIDELOG = os.environ.get("TIDELOG", Path(__file__).parents[3] / "target/debug/tidelog")
PORT_BLOCK = 50


class Local:
    """The files and the processes of a cluster."""

    def __init__(self, folder: Path, base_port: int, mirrors: int = 0):
        self.folder, self.base_port = folder, base_port
        self.gateway = f"127.0.0.1:{base_port + 8}"
        self.processes: dict[object, subprocess.Popen] = {}
        self.run("dev", "--no-run", "--base-port", base_port, "--mirrors", mirrors)
        self.cluster = Cluster.load(folder / ".tidelog/cluster.toml")

    def run(self, *args: object) -> str:
        """The output of a `tidelog` command, which must succeed."""
        command = [TIDELOG, *map(str, args)]
        env = {**os.environ, "TIDELOG_STATE": str(self.folder / "state")}
        return subprocess.check_output(command, cwd=self.folder, env=env, text=True, timeout=120)

    def start(self, node: int) -> None:
        self.spawn(node, "node", "--config", f".tidelog/node-{node}/node.toml")

    def start_gateway(self, *args: object) -> None:
        key = "--payer-key=.tidelog/payer-0/payer.key"
        self.spawn("gateway", "gateway", "--dir=outbox", f"--listen={self.gateway}", key, *args)

    def spawn(self, name: object, *args: object) -> None:
        command = [TIDELOG, *map(str, args), "--stop-with-input"]
        self.processes[name] = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.PIPE)

    def kill(self, name: object) -> None:
        with self.processes.pop(name) as process:
            process.kill()


@pytest.fixture
def created(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Local]:
    """A cluster of which nothing runs yet. A test may give the number of its mirrors."""
    claim = _claim_ports()
    with claim:
        local = Local(tmp_path, claim.getsockname()[1] + 1, getattr(request, "param", 0))
        yield local
        for name in list(local.processes):
            local.kill(name)


@pytest.fixture
def local(created: Local) -> Local:
    for node in range(4):
        created.start(node)
    # Otherwise a client of several could leave its first validator before a test gets to kill it.
    for address in created.cluster.addresses:
        Port(address, None, None, 120).ask("/v1/log?current=true", dict)
    return created


@pytest.fixture
def cluster(local: Local) -> Cluster:
    return local.cluster


def cluster_at(*addresses: str, cluster: Cluster | None = None) -> Cluster:
    """`cluster`, or else one that runs nowhere, with its first validators at `addresses`."""
    return replace(cluster or _stranger(), addresses=[*addresses, "", "", ""][:4])


def client_of(*addresses: str, cluster: Cluster | None = None, timeout: float = 60) -> Client:
    return Client(cluster_at(*addresses, cluster=cluster), range(len(addresses)), timeout=timeout)


@cache
def _stranger() -> Cluster:
    with TemporaryDirectory() as folder, _claim_ports() as claim:
        return Local(Path(folder), claim.getsockname()[1] + 1).cluster


def _claim_ports() -> socket.socket:
    """Holding the first port of a block keeps other tests, those in Rust too, off the rest."""
    while True:
        first = random.randrange(19_000, 24_000, PORT_BLOCK)
        with suppress(OSError), ExitStack() as held:
            claim = held.enter_context(socket.create_server(("127.0.0.1", first)))
            for port in range(first + 1, first + PORT_BLOCK):
                socket.create_server(("127.0.0.1", port)).close()
            held.pop_all()
            return claim
