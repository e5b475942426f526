"""Passes charters by the commands of docs/members.md."""

import shutil
from pathlib import Path

from promises.harness import mirroring
from promises.harness.disks import mount
from promises.harness.world import HEALS_WITHIN, PEER_PORT, PORT
from promises.wire import get


def operate(world, *words, promises="N48", timeout=60) -> str:
    """Runs a step of a runbook, without which the scenario cannot go on. Returns what it prints."""
    done = world.command(*words, timeout=timeout)
    what = f"`{words[0]} {words[1]}` ({done.stderr[-400:]!r}) exits with"
    assert world.expect(promises, what, done.returncode, 0)
    return done.stdout.strip()


def rotate(world, node: int) -> list[str]:
    """Makes new keys. Returns the flags that put them into a draft."""
    words = "--config", world.config(node), "--out", world.root / "exchange"
    return ["--seat", f"{world.nodes.index(node)}={operate(world, 'charter', 'rotate', *words)}"]


def enrol(world, *flags) -> tuple[int, str]:
    """Makes the folder of the next spare. Returns its id and its `.member` file."""
    node = next(it for it in world.spares if not world.config(it).exists())
    is_seatless = "--mirror" in flags or "--shard-of" in flags
    name = mirroring.name_of(node) if is_seatless else f"node-{node}"
    words = ["--peer", f"127.0.0.1:{PEER_PORT + node}", "--client", world.url(node)]
    words += ["--dir", world.config(node).parent, "--out", world.root / "exchange"]
    file = operate(world, "charter", "enrol", name, "--cluster", world.cluster, *words, *flags)
    mount(world.data(node))
    world.configure(node, None, is_seatless)
    world.make_tokens(node, is_seatless)
    return node, file


def new_view_key(world, party: str, folder: Path) -> list:
    """Adds one to the `view.keys` in `folder`. Returns the flags that put it into a draft."""
    operate(world, "view-key", "new", party, "--dir", folder, "--out", folder, promises="N54")
    world.share_view_keys(folder)
    return ["--party", folder / f"{party}.party"]


class Charter:
    """A draft of the next epoch's charter."""

    def __init__(self, world, *changes):
        self.world, self.epoch = world, world.epoch + 1
        folder = world.root / f"charter-{len([*world.root.glob('charter-*')])}"
        self.path, self.approvals = folder / "next.charter", folder / "approvals"
        folder.mkdir()
        self.path.write_text(
            operate(world, "charter", "draft", "--cluster", world.cluster, *changes)
        )

    def approving(self, node: int) -> list:
        config = self.world.config(node)
        return ["charter", "approve", self.path, "--config", config, "--out", self.approvals]

    def submitting(self, approvals: Path | None = None, seconds=HEALS_WITHIN) -> list:
        words = ["charter", "submit", self.path, approvals or self.approvals]
        return [*words, "--cluster", self.world.cluster, "--timeout", f"{seconds}s"]

    def make_coin(self, *nodes: int) -> "Charter":
        world = self.world
        for step in "deal", "check", "close", "finish":
            for node in nodes:
                words = "--dir", world.config(node).parent, "--exchange", self.path.parent / "coin"
                # Each has a copy of the draft, to which the last step adds the coin's key.
                own = shutil.copy(self.path, world.root / "own.charter")
                operate(world, "found", step, *words, "--charter", own, promises="N54")
        shutil.copy(own, self.path)
        return self

    def approve(self, *among: int) -> "Charter":
        """Just n − f do: those given, and any other honest ones that run."""
        world = self.world
        others = [it for it in world.honest if it in world.processes and it not in among]
        for node in *among, *world.random.sample(others, len(world.nodes) - world.f - len(among)):
            operate(world, *self.approving(node))
        return self

    def seat(self, newcomer: int, leaver: int):
        """Starts the newcomer, which the world takes for the seat's holder from now on."""
        world = self.world
        if (self.approvals / f"node-{leaver}.approval").exists():
            words = self.path, self.approvals, "--config", world.config(newcomer)
            operate(world, "charter", "inherit", *words)
        world.nodes[world.nodes.index(leaver)] = newcomer
        world.leavers.append(leaver)
        self._start(newcomer)
        world.watch(newcomer)

    def add_seat(self, newcomer: int):
        self.world.nodes.append(newcomer)
        self._start(newcomer)
        self.world.watch(newcomer)

    def add_mirror(self, mirror: int):
        self.world.mirrors.append(mirror)
        self._start(mirror)
        mirroring.watch(self.world, mirror)

    def add_shard(self, shard: int, mirror: int):
        self.world.shards[shard] = mirror
        self._start(shard)

    def _start(self, node: int):
        self.world.spares.remove(node)
        self.world.charters[node] = self.path
        self.world.start(node)

    def submit(self):
        """Returns once its epoch has begun, and gives the judge the proof."""
        world = self.world

        def is_noted():
            path = f"/v1/handovers?from_epoch={self.epoch - 1}"
            for node in world.honest:
                page = get(PORT + node, path, headers=world.auth(node), timeout=2)
                if page and page["handovers"]:
                    world.note("handover", proof=page["handovers"][0]["proof"])
                    return True

        said = operate(world, *self.submitting(), timeout=HEALS_WITHIN + 30)
        world.expect("N48", "`charter submit` prints the epoch", said, str(self.epoch))
        assert world.wait("N48", "a validator to serve the proof", is_noted, HEALS_WITHIN)
        world.epoch = self.epoch


def await_epoch(world, promises: str, *nodes: int) -> bool:
    def have_entered():
        return all(world.status(it).get("epoch") == world.epoch for it in nodes)

    what = f"the nodes {nodes} to enter epoch {world.epoch}"
    return world.wait(promises, what, have_entered, HEALS_WITHIN)


def update_copies(world):
    """The runbook's last step."""
    for it in world.copies:
        operate(world, "charter", "update", it, "--via", world.url(world.honest[0]))
