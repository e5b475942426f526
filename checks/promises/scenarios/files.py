"""Any file of a data folder, its archive included, is harmed in any way."""

import json
import os
import signal
import time
from pathlib import Path

from promises.harness import clients
from promises.harness.disks import copy, fill, flip, free
from promises.harness.world import NODES, SMALL
from promises.scenarios.chunks import expect_pairs_to_serve
from promises.scenarios.faults import bystanders

HARMS = ["flipped", "zeroed", "halved", "emptied", "deleted"]
TURNS = 8


def harm_in_turn(world):
    """Each disk in turn has some files harmed, as soon as the last has given the cue (N1)."""
    world.found(SMALL)
    clients.pour(world, 0, "old", 110)
    for node in NODES:
        world.go(clients.submitter, node, "h", size=10_000)
        world.go(clients.reader, [node])
    first, backup = world.random.choice(NODES), world.root / "backup"
    harmed = {node: set() for node in NODES}
    for turn in range(0 if world.calm else TURNS):
        node = (first + turn) % 4
        with world.paused(node):
            time.sleep(0.2)
            copy(world.data(node), backup)
        clients.pour(world, (node + 1) % 4, f"t{turn}", 6)
        world.kill(node)
        world.spoil(node)
        harms = _harm_some(world, world.data(node), backup)
        harmed[node].update(harms)
        story = ", ".join(f"{name} {how}" for name, how in harms.items())
        if world.random.random() < 0.3:
            story += ", then fsck --rebuild"
            world.command("fsck", "--rebuild", "--config", world.config(node))
        world.fault(f"at {node}: {story}")
        others = world.go(bystanders, node)
        world.start(node)
        time.sleep(world.random.uniform(0, 2))
        world.restart(node)
        others.join()
        if not world.settle(story):
            break
        _expect_no_loss(world, node, harmed[node], story)
    world.join()
    expect_pairs_to_serve(world, "N1 N7")
    clients.finish(world)


def harm_running(world):
    """The same while it runs, and then a failed write makes it open its files again."""
    world.found(SMALL)
    clients.pour(world, 0, "old", 110)
    for node in NODES:
        world.go(clients.submitter, node, "h", size=10_000)
        world.go(clients.reader, [node])
    first, backup = world.random.choice(NODES), world.root / "backup"
    harmed = {node: set() for node in NODES}
    for turn in range(0 if world.calm else TURNS):
        node = (first + turn) % 4
        data = world.data(node)
        with world.paused(node):
            time.sleep(0.2)
            copy(data, backup)
        clients.pour(world, world.random.choice(NODES), f"t{turn}", 6)
        with world.paused(node):
            time.sleep(0.2)
            world.spoil(node)
            harms = _harm_some(world, data, backup)
            # An old manifest has valid checksums, so only its series can give it away.
            manifest = f"{world.random.choice(['blocks', 'chunks', 'log', 'own'])}/manifest"
            (data / manifest).write_bytes((backup / manifest).read_bytes())
            harms[manifest] = "old"
            fill(data)
        harmed[node].update(harms)
        story = ", ".join(f"{name} {how}" for name, how in harms.items()) + " while it ran"
        world.fault(f"at {node}: {story}")
        time.sleep(world.random.uniform(1, 4))
        free(data)
        clients.pour(world, (node + 1) % 4, f"u{turn}", 4)
        if not world.settle(story):
            break
        # Damage that nobody has read still counts, and only a start is sure to read it all.
        world.restart(node)
        if not world.settle(f"{story}, and a restart"):
            break
        _expect_no_loss(world, node, harmed[node], story)
    world.join()
    expect_pairs_to_serve(world, "N1 N7")
    clients.finish(world)


def _expect_no_loss(world, node, harmed: set[str], story: str):
    world.kill(node, how=signal.SIGTERM)
    found = json.loads(world.command("fsck", "--json", "--config", world.config(node)).stdout)
    # A file that has once been sound or forgotten has no excuse at a later cue.
    harmed.intersection_update(found["damaged_files"])
    world.expect("N1", f"at the cue after {story}, {node} lacks", _losses(found, harmed), [])
    world.start(node)
    world.settle("a restart")


def _losses(found: dict, harmed: set[str]) -> list:
    """What `fsck` has found. A chunk segment keeps its bad frames after the restore, until it goes.

    So does a segment of `own/`, which is excused only if the scenario has harmed that very file.
    If an unordered batch is lost with it, the safety records are not intact. An ordered one is kept
    only for retries, and G8 does not cover damage.
    """
    excused = {it for it in harmed if it.startswith("own/0")}
    damaged = [it for it in found["damaged_files"] if it not in excused]
    losses = [it for it in damaged if not it.startswith("chunks/0")]
    losses += ["its safety records"] * (not found["records_intact"])
    kinds = "missing_blocks", "damaged_slots", "lost_shares", "read_errors"
    return losses + [f"{kind} {found[kind]}" for kind in kinds if found[kind]]


def _harm_some(world, data: Path, backup: Path) -> dict[str, str]:
    """Picks a kind of file first, so that the many segments do not crowd out the rest."""
    kinds, harms = _files_by_kind(data), {}
    for kind in world.random.sample(sorted(kinds), world.random.randint(1, 4)):
        file = world.random.choice(kinds[kind])
        name, how = file.relative_to(data), world.random.choice([*HARMS, "old", "old"])
        if how == "old" and not (backup / name).exists():
            how = "deleted"
        if how == "old":
            file.write_bytes((backup / name).read_bytes())
        else:
            _harm(world, file, how)
        harms[str(name)] = how
    return harms


def _files_by_kind(data: Path) -> dict[str, list[Path]]:
    kinds = {}
    for it in sorted(data.rglob("*")):
        name = str(it.relative_to(data))
        if it.is_file() and it.stat().st_size and not name.startswith("set-aside"):
            kinds.setdefault(name.split("/0")[0], []).append(it)
    return kinds


def _harm(world, file: Path, how: str):
    sound = file.read_bytes()
    at = world.random.randrange(len(sound))
    if how == "flipped":
        flip(file, at)
    elif how == "zeroed":
        at -= at % 4096
        file.write_bytes((sound[:at] + bytes(4096) + sound[at + 4096 :])[: len(sound)])
    elif how == "deleted":
        file.unlink()
    else:
        os.truncate(file, len(sound) // 2 if how == "halved" else 0)
