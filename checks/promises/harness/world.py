"""Four validators and any gateways, a process each, and what can be done to them.

Validators' processes are called 0 to 3, and gateways have names. The world needs network and mount
namespaces of its own.
"""

import hashlib
import itertools
import json
import re
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from promises import knows_new
from promises.harness.disks import mount
from promises.harness.processes import Processes, run, until
from promises.wire import call, get

NODES = range(4)
# Each is the first of a range.
PORT, PEER_PORT, GATEWAY_PORT = 20000, 20004, 20010
# The limits of G10, N13 and N27.
HEALS_WITHIN = 90
VALIDATOR_MB, OPEN_PORT_MB, GATEWAY_MB = 1000, 3400, 700
# With these budgets, chunks are evicted and batches thinned after a few megabytes.
SMALL = "[limits]\nchunk_store_mb = 16\nwhole_log_mb = 16\n"
CONFIG = """\
cluster = "../cluster.toml"
key = "node.key"
data = "data"
vote_only = {vote_only}
[listen]
peers = "0.0.0.0:{peer_port}"
clients = "127.0.0.1:{port}"
[dial]
"""


def is_cue(status: dict) -> bool:
    """Whether it votes, and names nothing to restore, repair or fetch (N1).

    That it "has met damage" stays after a repair, and does not withhold the cue.
    """
    has_work = status["unrestored_slots"] or re.search("restor|repair|fetch", status["detail"])
    return status["state"] == "voting" and not has_work


def listed_client(name: str, rights=("submit", "read")) -> str:
    """Settings that admit a client whose token is its name."""
    token = hashlib.sha256(name.encode()).hexdigest()
    return f'[[port.clients]]\nname = "{name}"\nrights = {list(rights)}\ntoken_sha256 = "{token}"\n'


def bearer(token: str | None) -> dict:
    return {"Authorization": f"Bearer {token}"} if token else {}


def _address(one: int, other: int) -> str:
    """Each pair has an address of its own, so that it can be cut alone."""
    return f"10.9.{min(one, other)}.{max(one, other)}"


class World(Processes):
    def __init__(self, programs: Path, root: Path, seed: str, calm: bool, recorder):
        super().__init__(programs, seed, recorder)
        self.root, self.calm, self.cluster = root, calm, root / "cluster/cluster.toml"
        # The gateways' ports by their names, and the headers that validators want.
        self.ports, self.auth = {}, {}
        run("ip", "link", "set", "lo", "up")
        mount(root)
        self.knows_new = knows_new(self.tidelog)
        threading.Thread(target=self._measure, daemon=True).start()

    def _measure(self):
        while True:
            time.sleep(0.5)
            for name, process in list(self.processes.items()):
                self.weigh(name, process)
                if name in NODES:
                    with suppress(OSError):
                        size = sum(
                            it.stat().st_size for it in (self.data(name) / "chunks").iterdir()
                        )
                        self.note("chunks", node=name, bytes=size, limit=self.chunk_budget)

    # Validators.

    def found(self, settings="", quota=(), vote_only=(), port_mb=OPEN_PORT_MB, before_start=None):
        """Starts a new cluster. `settings` go into each configuration."""
        run(self.tidelog, "dev", "--no-run", "--dir", self.cluster.parent, "--base-port", PORT)
        text, quota, is_small = self.cluster.read_text(), dict(quota), SMALL in settings
        if is_small:
            quota["unordered_bytes"] = 4_000_000
        for key, value in quota.items():
            text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
        self.cluster.write_text(text)
        self.note("cluster", file=text)
        self.settings, self.chunk_budget = settings, (16 if is_small else 1024) * 10**6

        for node in NODES:
            mount(self.data(node))
            self.configure(node, node in vote_only)
            self.memory_limits_mb[node] = VALIDATOR_MB + port_mb
        for pair in itertools.combinations(NODES, 2):
            run("ip", "address", "add", f"{_address(*pair)}/32", "dev", "lo")
        if before_start:
            before_start()
        self.start(*NODES)
        for node in NODES:
            threading.Thread(target=self._watch, args=[node], daemon=True).start()
        assert self.settle("the founding")

    def configure(self, node: int, vote_only: bool):
        ports = {"port": PORT + node, "peer_port": PEER_PORT + node}
        text = CONFIG.format(vote_only=json.dumps(vote_only), **ports)
        for peer in NODES[node + 1 :]:
            text += f'{peer} = "{_address(node, peer)}:{PEER_PORT + peer}"\n'
        self.config(node).write_text(text + self.settings)

    def config(self, node: int) -> Path:
        return self.cluster.parent / f"node-{node}/node.toml"

    def config_on_other_ports(self) -> str:
        """That of validator 0, for a second process."""
        text = self.config(0).read_text().replace(f':{PORT}"', f':{PORT + 50}"')
        return text.replace(f':{PEER_PORT}"', f':{PORT + 51}"')

    def data(self, node: int) -> Path:
        return self.config(node).with_name("data")

    def start(self, *nodes: int):
        for node in nodes:
            self.spawn(node, self.tidelog, "node", "--config", self.config(node))

    def restart(self, *nodes: int):
        self.kill(*nodes)
        self.start(*nodes)

    def make_liar(self, node: int):
        """Restarts it inside the lab's binary, where it is honest until it is told to lie."""
        self.note("liar", node=node)
        self.kill(node)
        self.spoil(node)
        words = ["misbehave", "--seed", self.random.getrandbits(32), "--config", self.config(node)]
        self.spawn(node, self.programs / "tidelog-lab", *words, stdin=subprocess.PIPE, text=True)
        self.settle("a liar's start")

    def tell_lie(self, node: int, lie: str | dict):
        """From now on the liar tells only this one of the lies in crates/sim/src/lies."""
        self.fault(f"{node} tells the lie {lie}")
        orders = {"lies": [] if self.calm else [lie], "accomplices": [node], "is_disk_full": False}
        print(json.dumps(orders), file=self.processes[node].stdin, flush=True)

    def lies_told(self, node: int) -> int:
        """By the liar's own count."""
        counts = re.findall(r"(?m)^\{.*\}$", self.said(node))
        return sum(sum(json.loads(it).values()) for it in counts)

    def spoil(self, node: int):
        """Says that it counts among the f. To be called before its disk is harmed."""
        self.note("spoilt", node=node)

    def status(self, node: int) -> dict:
        return get(PORT + node, "/v1/status", headers=self.auth, timeout=2) or {}

    def _watch(self, node: int):
        kept = "state detail retrieved unrestored_slots vote_only accused invalid_batches".split()
        while True:
            sent = self.now()
            if status := self.status(node):
                facts = {key: status[key] for key in kept}
                self.note("status", node=node, sent=sent, cue=is_cue(status), **facts)
            time.sleep(0.15)

    def settle(self, after: str, promises="G10", steady=0.5) -> bool:
        """Waits as an operator should: until all are caught up and steadily give the cue."""
        since = self.now()

        def is_well(status):
            return status and is_cue(status) and status["peers"] == 3 and status["lag_ms"] < 3000

        def is_steady():
            nonlocal since
            if not all([is_well(self.status(node)) for node in NODES]):
                since = self.now()
            return self.now() - since >= steady

        return self.wait(promises, f"all to give the cue after {after}", is_steady, HEALS_WITHIN)

    def expect_fsck(self, promises: str, node: int, disk: str, code: int):
        done = self.command("fsck", "--config", self.config(node))
        what = f"fsck of {node}'s {disk} ({done.stdout[-150:]!r}) exits with"
        self.expect(promises, what, done.returncode, code)

    @contextmanager
    def cut_off(self, node: int):
        """Its packets to and from its peers are lost in silence."""
        addresses = [f"{_address(node, peer)}/32" for peer in NODES if peer != node]
        for it in addresses:
            run("ip", "address", "delete", it, "dev", "lo")
        yield
        for it in addresses:
            run("ip", "address", "add", it, "dev", "lo")

    # Gateways.

    def gateway(self, name, *flags, folder=None, node=0, new=False, may_refuse=False, env=None):
        """Starts one at `node`. If the last flag is `--via`, it uses no other validator.

        Returns None if it runs, and otherwise its exit code and its last words.
        """
        port = self.ports.setdefault(name, GATEWAY_PORT + len(self.ports))
        self.memory_limits_mb[name] = GATEWAY_MB
        words = ["gateway", "--cluster", self.cluster, "--listen", f"127.0.0.1:{port}"]
        words += ["--dir", folder or self.root / name, *["--new"] * (new and self.knows_new)]
        words += [*flags, node] if "--via" in flags else [*flags, "--node", node]
        process = self.spawn(name, self.tidelog, *words, env=env)
        until(lambda: process.poll() is not None or call(port, "/livez", timeout=1)[0] == 200, 60)
        if process.poll() is None:
            return None
        del self.processes[name]
        code, last_words = process.returncode, self._last_words(name)
        if not may_refuse:
            self.note("ended", who=name, code=code, said=last_words)
        return code, last_words

    def _last_words(self, name: str) -> str:
        return " ".join(re.split(r"serves at \S+|=== start", self.said(name))[-1].split())[-200:]

    def dismiss(self, name: str, promises: str):
        """Kills a gateway that may have ended by itself, as long as it has said why."""
        if self.processes[name].poll() is None:
            return self.kill(name)
        code, words = self.processes.pop(name).returncode, self._last_words(name)
        says_why = code > 0 and bool(words)
        self.expect(promises, f"it exits with a reason ({code}: {words})", says_why, True)

    def metric(self, name: str, metric: str) -> float | None:
        text = call(self.ports[name], "/metrics", timeout=5)[1].decode()
        found = re.search(rf"(?m)^tidelog_gateway_{re.escape(metric)} (\S+)$", text)
        return found and float(found[1])
