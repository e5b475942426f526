"""Validators, mirrors and gateways, a process each, and what can be done to them.

Validators and mirrors are called by their numbers, and gateways have names. The world needs network
and mount namespaces of its own.
"""

import itertools
import json
import os
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from promises.harness.credentials import bearer, certify, listed_client
from promises.harness.disks import copy, mount
from promises.harness.processes import Processes, run, until
from promises.sealing import Opener
from promises.wire import CERTIFICATES, call, get

# The validators of most scenarios. What serves other sizes too goes by `World.nodes`.
NODES = range(4)
MIRRORS, SPARE_MIRROR, AGREE = [8, 9, 10], 11, 2
PAYERS = 4
# Each is the first of a range.
PORT, GATEWAY_PORT, RELAY_PORT, PEER_PORT = 20000, 20020, 20100, 20400
# The limits of G10, N13 and N27.
HEALS_WITHIN = 90
VALIDATOR_MB, OPEN_PORT_MB, GATEWAY_MB = 1000, 3400, 700
# With the least budgets that are allowed, chunks are evicted and batches thinned after a few megabytes.
SMALL_CHUNKS_MB = 18
SMALL = f"[limits]\nchunk_store_mb = {SMALL_CHUNKS_MB}\nwhole_log_mb = 16\n"
CONFIG = """\
cluster = "../cluster.toml"
key = "node.key"
data = "data"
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


def _address(one: int, other: int) -> str:
    """Each pair has an address of its own, so that it can be cut alone."""
    return f"10.9.{min(one, other)}.{max(one, other)}"


class World(Processes):
    def __init__(self, programs: Path, root: Path, seed: str, calm: bool, recorder):
        super().__init__(programs, seed, recorder)
        self.root, self.calm, self.cluster = root, calm, root / "cluster/cluster.toml"
        # Operators add each handover to the copies of the cluster file, but never to the founding file.
        self.founding_file, self.copies = root / "founding.toml", [self.cluster]
        # The gateways' ports and accounts by their names.
        self.ports, self.accounts = {}, {}
        # Whether the relays that are started from now on stall their ways to single validators.
        self.has_uneven_relays = False
        # The token that validators want, and the words that come before their command.
        self.token, self.launcher = None, []
        # The clients of `use_tls` that have a token, and how those begin at each node that is no founder.
        self.token_holders, self.token_prefixes = [], {}
        # The line that gives validators a witness, and the nodes and gateways that run another release.
        self.witness, self.program_of = "witness.same_disk = true\n", {}
        # The line that says when a validator believes its clock, and by name how far each is ahead.
        self.clock, self.clocks_ahead = "", {}
        # `nodes` has the validators by seat.
        self.nodes, self.mirrors, self.liars = list(NODES), [], set()
        # By each shard's id, the id of its mirror.
        self.shards = {}
        # The ids that charters will give out, and the validators whose seats they have taken.
        self.spares, self.leavers = [], []
        # The present epoch, and for each node that is no founder the charter that it starts with.
        self.epoch, self.charters = 0, {}
        # For each link's address, how many cuts it is in.
        self._cuts, self._cutting = Counter(), threading.Lock()
        # The validators whose bits were flipped since they were last wiped. They need not pass fsck.
        self.flipped = set()
        run("ip", "link", "set", "lo", "up")
        mount(root)
        os.environ["XDG_STATE_HOME"] = str(root / "state")
        threading.Thread(target=self._measure, daemon=True).start()

    def token_at(self, node: int, name: str | None = None) -> str | None:
        """The token that the client of this name, or else the check itself, has at that node."""
        name = name or self.token
        return name and self.token_prefixes.get(node, "") + name

    def make_tokens(self, node: int, is_mirror: bool):
        """The port of any node but a founding validator admits only tokens that begin with its key."""
        if self.token_holders:
            done = self.command("token", "--config", self.config(node))
            assert done.returncode == 0, done.stderr
            self.token_prefixes[node] = done.stdout.partition(".")[0] + "."
            self.configure(node, None, is_mirror)

    def auth(self, node: int) -> dict:
        return bearer(self.token_at(node))

    @property
    def honest(self) -> list[int]:
        return [node for node in self.nodes if node not in self.liars]

    @property
    def servers(self) -> list[int]:
        """Where the log is read."""
        return list(self.mirrors or self.nodes)

    @property
    def everybody(self) -> list[int]:
        """All nodes of the past, the present and the future."""
        return [*self.nodes, *self.mirrors, *self.shards, *self.spares, *self.leavers]

    def is_seatless(self, node: int) -> bool:
        """Whether it runs as `tidelog mirror`."""
        return node in self.mirrors or node in self.shards

    def next_to(self, node: int, seats=1) -> int:
        return self.nodes[(self.nodes.index(node) + seats) % len(self.nodes)]

    @property
    def f(self) -> int:
        return (len(self.nodes) - 1) // 3

    def _measure(self):
        while True:
            time.sleep(0.5)
            for name, process in list(self.processes.items()):
                self.weigh(name, process)
                if name in self.honest:
                    with suppress(OSError):
                        size = self.chunk_bytes(name)
                        self.note("chunks", node=name, bytes=size, limit=self.chunk_budget)

    # Validators.

    def use_tls(self, *tokens: str) -> str:
        """Returns the settings of ports that serve TLS, and admit only these and the check's clients.

        Gateways and commands get a certificate, since a token would not let them fail over.
        """
        port, firm = (certify(self.root / f"{it}.pem", "127.0.0.1") for it in ("port", "firm"))
        identity = self.root / "identity.pem"
        identity.touch(0o600)
        identity.write_text(firm.read_text() + firm.with_suffix(".key").read_text())
        os.environ.update(TIDELOG_CA=str(port), TIDELOG_IDENTITY=str(identity))
        CERTIFICATES.update({PORT + node: port for node in self.everybody})
        self.token = "check"
        settings = f'[port]\ncertificate = "{port}"\nkey = "{port.with_suffix(".key")}"\n'
        self.token_holders = [self.token, *tokens]
        return settings + listed_client("firm", certificate=firm)

    def found(
        self, settings="", quota=(), vote_only=(), port_mb=OPEN_PORT_MB, before_start=None, flags=()
    ):
        """Starts a new cluster's validators. `settings` go into each configuration."""
        flags = *flags, "--nodes", len(self.nodes), "--payers", PAYERS, "--base-port", PORT
        run(self.tidelog, "dev", "--no-run", "--dir", self.cluster.parent, *flags)
        text, quota, is_small = self.cluster.read_text(), dict(quota), SMALL in settings
        if CERTIFICATES:
            text = text.replace('"http://', '"https://')
        if is_small:
            quota["unordered_bytes"] = 4_000_000
        for key, value in quota.items():
            text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
        for node in self.nodes:
            text = text.replace(f':{PORT + len(self.nodes) + node}"', f':{PEER_PORT + node}"')
        self.founding_file.write_text(text)
        # `[dial]` takes an id that no charter lists yet only if it has such a table.
        for node in self.spares:
            text += f'[[address]]\nid = {node}\npeer = "127.0.0.1:{PEER_PORT + node}"\n'
            text += f'client = "{self.url(node)}"\n'
        self.cluster.write_text(text)
        self.note("cluster", file=text)
        self.opener = Opener(self.cluster)
        if self.opener.pairs:
            os.environ["TIDELOG_VIEW_KEYS"] = str(self.opener.file)
        self.settings, self.chunk_budget = settings, (SMALL_CHUNKS_MB if is_small else 1024) * 10**6

        for node in self.nodes:
            mount(self.data(node))
            self.configure(node, node in vote_only)
        self.memory_limits_mb |= dict.fromkeys(self.everybody, VALIDATOR_MB + port_mb)
        for pair in itertools.combinations(self.everybody, 2):
            run("ip", "address", "add", f"{_address(*pair)}/32", "dev", "lo")
        if before_start:
            before_start()
        self.start(*self.nodes)
        for node in self.nodes:
            self.watch(node)
        assert self.settle("the founding")

    def configure(self, node: int, vote_only: bool | None, is_mirror=False):
        """With None, the cluster file decides who downloads."""
        text = "" if vote_only is None else f"vote_only = {json.dumps(vote_only)}\n"
        text += self.clock + CONFIG.format(port=PORT + node, peer_port=PEER_PORT + node)
        for peer in [it for it in self.everybody if it != node]:
            text += f'{peer} = "{_address(node, peer)}:{PEER_PORT + peer}"\n'
        text += self.settings
        for name in self.token_holders:
            text += listed_client(name, token=self.token_at(node, name))
        # Those addresses are this machine's, but a validator cannot tell.
        if "[witness]" in text:
            text = text.replace("[witness]\n", "[witness]\nsame_disk = true\n")
        elif not (is_mirror or self.is_seatless(node)):
            text = self.witness + text
        self.config(node).write_text(text)

    def url(self, node: int) -> str:
        return f"{'https' if CERTIFICATES else 'http'}://127.0.0.1:{PORT + node}"

    def config(self, node: int) -> Path:
        return self.cluster.parent / f"node-{node}/node.toml"

    def config_on_other_ports(self) -> str:
        """That of validator 0, for a second process."""
        text = self.config(0).read_text().replace(f':{PORT}"', f':{PORT + 50}"')
        return text.replace(f':{PEER_PORT}"', f':{PORT + 51}"')

    def data(self, node: int) -> Path:
        return self.config(node).with_name("data")

    def back_up(self, node: int):
        """Copies its data folder, and the default witness that shares its disk."""
        for folder in self._disk(node):
            copy(folder, self.root / f"backup-{node}-{folder.name}")

    def put_back(self, node: int):
        for folder in self._disk(node):
            copy(self.root / f"backup-{node}-{folder.name}", folder)

    def _disk(self, node: int) -> list[Path]:
        return [it for it in (self.data(node), self.data(node).with_name("witness")) if it.exists()]

    def chunk_bytes(self, node: int) -> int:
        return sum(it.stat().st_size for it in (self.data(node) / "chunks").iterdir())

    def start(self, *nodes: int, flags=()):
        for node in nodes:
            self.liars.discard(node)
            self.note("start", node=node)
            words = ["mirror" if self.is_seatless(node) else "node", "--config", self.config(node)]
            words += ["--charter", self.charters[node]] if node in self.charters else []
            self.spawn(
                node, *self.launcher, self.program_of.get(node, self.tidelog), *words, *flags
            )

    def restart(self, *nodes: int):
        self.kill(*nodes)
        self.start(*nodes)

    def make_liar(self, node: int):
        """Restarts it inside the lab's binary, where it is honest until it is told to lie."""
        self.note("liar", node=node)
        self.kill(node)
        self.spoil(node)
        words = ["misbehave", "--seed", self.random.getrandbits(32), "--config", self.config(node)]
        words += ["--mirror"] * (node in self.mirrors)
        self.spawn(node, self.programs / "tidelog-lab", *words, stdin=subprocess.PIPE, text=True)
        self.settle("a liar's start")
        self.liars.add(node)

    def tell_lies(self, node: int, *lies: str | dict):
        """From now on the liar tells only these of the lies in crates/sim/src/lies."""
        self.fault(f"{node} tells the lies {lies}")
        accomplices = sorted(self.liars.intersection(self.nodes))
        orders = {"lies": [] if self.calm else lies, "accomplices": accomplices}
        orders["is_disk_full"] = False
        print(json.dumps(orders), file=self.processes[node].stdin, flush=True)

    def lies_told(self, node: int) -> Counter:
        """By the liar's own count."""
        counts = re.findall(r"(?m)^\{.*\}$", self.said(node))
        return sum((Counter(json.loads(it)) for it in counts), Counter())

    def spoil(self, node: int):
        """Says that it counts among the f. To be called before its disk is harmed."""
        self.note("spoilt", node=node)

    def status(self, node: int) -> dict:
        return get(PORT + node, "/v1/status", headers=self.auth(node), timeout=2) or {}

    def watch(self, node: int):
        """From now on this validator's status goes into the record."""
        threading.Thread(target=self._watch, args=[node], daemon=True).start()

    def _watch(self, node: int):
        kept = "state detail retrieved unrestored_slots vote_only accused invalid_batches epoch".split()
        while True:
            sent = self.now()
            if (status := self.status(node)) and node not in self.liars:
                facts = {key: status[key] for key in kept}
                self.note("status", node=node, sent=sent, cue=is_cue(status), **facts)
            time.sleep(0.15)

    def settle(self, after: str, promises="G10", steady=0.5, but=()) -> bool:
        """Waits as an operator should: until all are caught up and steadily give the cue."""
        since, nodes = self.now(), [it for it in self.honest if it not in but]
        # `lag_ms` begins anew after a pause or a cut, so it does not show that a node has caught up.
        furthest = max((self.status(node).get("retrieved", 0) for node in nodes), default=0)

        def is_well(status):
            is_up = status and is_cue(status)
            is_up = is_up and (status["vote_only"] or status["retrieved"] >= furthest)
            return is_up and status["peers"] >= len(nodes) - 1 and status["lag_ms"] < 3000

        def is_steady():
            nonlocal since
            if not all([is_well(self.status(node)) for node in nodes]):
                since = self.now()
            return self.now() - since >= steady

        return self.wait(promises, f"all to give the cue after {after}", is_steady, HEALS_WITHIN)

    def expect_fsck(self, promises: str, node: int, disk: str, code: int):
        done = self.command("fsck", "--config", self.config(node))
        what = f"fsck of {node}'s {disk} ({done.stdout[-150:]!r}) exits with"
        self.expect(promises, what, done.returncode, code)

    def _links(self, nodes) -> list[str]:
        """The addresses over which these reach all others."""
        others = [it for it in self.everybody if it not in nodes]
        return [_address(*pair) for pair in itertools.product(nodes, others)]

    def connect_mirror(self, mirror: int, shard_of: int | None = None):
        """Gives it a disk and links, and rewrites every configuration for the mirrors of now."""
        if shard_of is None:
            self.mirrors.append(mirror)
        else:
            self.shards[mirror] = shard_of
        mount(self.data(mirror))
        for it in self._links([mirror]):
            run("ip", "address", "add", f"{it}/32", "dev", "lo")
        if CERTIFICATES:
            CERTIFICATES[PORT + mirror] = CERTIFICATES[PORT]
        for node in *self.nodes, *self.mirrors, *self.shards:
            self.configure(node, None)
        self.make_tokens(mirror, is_mirror=True)

    @contextmanager
    def cut_off(self, *nodes: int):
        """All packets between these and the others are lost in silence."""
        links = Counter(self._links(nodes))
        with self._cutting:
            for it in links.keys() - self._cuts.keys():
                run("ip", "address", "delete", f"{it}/32", "dev", "lo")
            self._cuts += links
        yield
        with self._cutting:
            self._cuts -= links
            for it in links.keys() - self._cuts.keys():
                run("ip", "address", "add", f"{it}/32", "dev", "lo")

    @contextmanager
    def throttled(self, node: int, mbps: int):
        """All that it and its peers send each other shares one thin link."""
        run(*"tc qdisc add dev lo root handle 1: htb".split())
        run(*f"tc class add dev lo parent 1: classid 1:1 htb rate {mbps}mbit".split())
        for it in self._links([node]):
            match = f"u32 match ip dst {it} flowid 1:1"
            run(*f"tc filter add dev lo parent 1: protocol ip {match}".split())
        yield
        run(*"tc qdisc delete dev lo root".split())

    # Gateways.

    def give_relay(self, name: str) -> Path:
        """Starts the process `relay-NAME`. Returns a cluster file whose addresses lead through it."""
        first, nodes = RELAY_PORT + 20 * len(self.ports), self.everybody
        program = sys.executable, "-m", "promises.harness.relay"
        seed = [self.random.getrandbits(32)] if self.has_uneven_relays else []
        self.spawn(f"relay-{name}", *program, first, PORT, max(nodes) + 1, *seed)
        self.copies.append(self.cluster_with_ports(name, {node: first + node for node in nodes}))
        return self.copies[-1]

    def cluster_with_ports(self, name: str, ports: dict[int, int]) -> Path:
        """Writes a cluster file in which these nodes have these client ports."""
        text = self.cluster.read_text()
        for node, port in ports.items():
            text = text.replace(f':{PORT + node}"', f':{port}"')
        (path := self.root / f"{name}.toml").write_text(text)
        return path

    def spoil_folder(self, name: str):
        """Says that a gateway that is stopped will start on an empty, old or damaged folder."""
        self.note("folder", gateway=name)

    def launch_gateway(
        self, name, *flags, account=None, key="payer", folder=None, node=0, cluster=None, env=None
    ):
        """Starts one at `node`. If the last flag is `--via`, it uses no other validator.

        Unless it is given an account at its first start, it gets one of its own. With no `key` it
        only reads.
        """
        port = self.ports.setdefault(name, GATEWAY_PORT + len(self.ports))
        unused = max(self.accounts.values(), default=-1) + 1
        account = self.accounts.setdefault(name, unused if account is None else account)
        self.note("gateway", gateway=name, account=account, has_deadline="--deadline" in flags)
        self.memory_limits_mb[name] = GATEWAY_MB
        words = ["gateway", "--cluster", cluster or self.cluster, "--listen", f"127.0.0.1:{port}"]
        words += ["--dir", folder or self.root / name]
        words += ["--payer-key", self.payer_key(account, key)] if key else []
        words += [*flags, node] if "--via" in flags else [*flags, "--node", node]
        return self.spawn(name, self.program_of.get(name, self.tidelog), *words, env=env)

    def share_view_keys(self, folder: Path):
        """Gives every reader the view keys in a payer's `folder`."""
        with open(self.opener.file, "a") as shared:
            shared.write((folder / "view.keys").read_text())
        self.opener.reload()

    def payer_key(self, account: int, key="payer") -> Path:
        return self.cluster.parent / f"payer-{account}/{key}.key"

    def gateway(self, name, *flags, may_refuse=False, **options):
        """Launches one. Returns None if it runs, and otherwise its exit code and its last words."""
        process, port = self.launch_gateway(name, *flags, **options), self.ports[name]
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

    def metric(self, name: str, metric: str) -> float | None:
        text = call(self.ports[name], "/metrics", timeout=5)[1].decode()
        found = re.search(rf"(?m)^tidelog_gateway_{re.escape(metric)} (\S+)$", text)
        return found and float(found[1])
