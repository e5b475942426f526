"""Files are damaged, lost or unreadable while validators run, and some of those only vote."""

import re
import resource
import signal
import time
from contextlib import suppress

from promises.harness import clients
from promises.harness.disks import empty, fill, flip, free, mount, slots_of_pack
from promises.harness.processes import until
from promises.harness.world import NODES, PORT, SMALL
from promises.scenarios.chunks import READER, chunks_of, expect_chunk, start_downloading
from promises.wire import call

# The share of its budget beyond which a chunk store evicts.
EVICTS_AT = 10 / 16


def spilled(world):
    """Three only vote. Their spilled chunks of one batch are damaged, each after the last cue."""
    world.found(SMALL, vote_only=NODES)
    # An owner keeps up to 80 MB of its newest batches, so the first ones are then only in chunks.
    slot = clients.pour(world, READER, "old", 8)[f"old-{world.random.randrange(10, 30)}"]
    newer = clients.pour(world, READER, "new", 110)
    sound = [newer[f"new-{it}"] for it in (20, 40, 60)]
    world.expect("N6", "a read at a vote-only validator", call(PORT, "/v1/log?from=0")[0], 421)
    start_downloading(world, READER)

    for node in world.random.sample(range(3), 3):
        every = (world.data(node) / "archive/spilled").rglob("*-*-*")
        packs = [it for it in every if slot in slots_of_pack(it.name)]
        if not packs or chunks_of(world, node, [slot], sound) != "there":
            world.skip("N1", f"validator {node} has not spilled a chunk of slot {slot}")
            continue
        if not world.calm and not _damage_and_read(world, node, packs, sound):
            world.skip("N1", f"validator {node} has not read its damage")
            break
        if not world.settle("damage to spilled chunks", steady=5):
            break
        expect_chunk(world, node, slot, sound, "read the damage in its spilled chunks")
    world.restart(READER)
    clients.finish(world)


def _damage_and_read(world, node, packs, sound) -> bool:
    world.fault(f"damage {[it.name for it in packs]} at {node}")
    world.kill(node)
    world.spoil(node)
    for it in packs:
        flip(it, *range(2000, it.stat().st_size, 20_000))
    said_before = len(world.said(node))
    world.start(node)
    world.settle("a restart")
    slots = sorted({slot for it in packs for slot in slots_of_pack(it.name)})
    chunks_of(world, node, slots, sound[:1])
    return "damage" in world.said(node)[said_before:] + world.status(node).get("detail", "")


def evict(world):
    """An eviction meets damage in the chunk store, and a kill comes as the segment goes."""
    node = world.random.randrange(2)  # The chunks of these two are parts of the batch as it is.
    archive, chunks = world.data(node) / "archive", world.data(node) / "chunks"
    world.found(SMALL, vote_only=range(3), before_start=lambda: mount(archive))
    slots = {}

    def first_name(segment):
        return re.search(rb"\|(e\d-\d+)\|\1\|\1\|", segment.read_bytes())

    def names_the_archive():
        return "archive" in world.status(node).get("detail", "")

    for attempt in range(2):
        # A full archive holds the evictions back.
        world.fault(f"fill the archive of {node}")
        fill(archive)
        slots |= clients.pour(world, 2, f"e{attempt}", 30)
        _pour_until_eviction_is_due(world, node, f"more{attempt}")
        world.wait("N7", "`status` to report the full archive", names_the_archive, 20)
        time.sleep(1)
        segments = [it for it in sorted(chunks.glob("0*"))[1:] if first_name(it)][:10:3]
        slot, *sound = [slots[first_name(it)[1].decode()] for it in segments]
        victim = segments[0]
        if not world.calm:
            world.fault(f"damage the chunk of slot {slot} at {node}")
            world.spoil(node)
            flip(victim, first_name(victim).start())

        free(archive)
        is_evicted = until(lambda: not victim.exists(), 30, 0.0002) is not None
        world.processes[node].send_signal(signal.SIGSTOP)
        world.restart(node)
        world.expect("N7", "evictions go on once the archive has room", is_evicted, True)
        if not is_evicted or not world.settle("an eviction", steady=4):
            break
        # So that the reader thins those slots.
        slots |= clients.pour(world, 2, f"e{attempt + 5}", 30)
        world.settle("more load")
        if not expect_chunk(world, node, slot, sound, "evicted a damaged segment, was killed"):
            break
    clients.finish(world)


def _pour_until_eviction_is_due(world, node, prefix):
    """An owner may leave a voter out (rule D2), so no fixed amount is sure to fill its chunk store."""
    for turn in range(100):
        # A file can go while the folder is measured.
        with suppress(FileNotFoundError):
            if world.chunk_bytes(node) > world.chunk_budget * EVICTS_AT:
                return
        clients.pour(world, (node + turn) % len(NODES), f"{prefix}.{turn}", 2)
    raise AssertionError(f"validator {node} gets too few chunks")


def cutback(world):
    """Appends to a running validator's log fail, and the log is gone when it is opened again."""
    node = world.random.choice(NODES)
    log, other = world.data(node) / "log", (node + 1) % 4
    world.found(before_start=lambda: mount(log))
    clients.pour(world, other, "old", 100)
    world.go(clients.submitter, other, "h", size=50_000)
    world.go(clients.reader, [node])
    world.settle("the load")
    if not world.calm:
        world.fault(f"fill the disk of the log of {node}")
        fill(log)
        time.sleep(3)
        with world.paused(node):
            world.fault(f"delete the log of {node}")
            world.spoil(node)
            empty(log)
            free(log)
    time.sleep(3)
    clients.finish(world)


def unreadable(world):
    """All four at once cannot open a file, so what they forgot or deleted would be gone (N4)."""
    world.found(SMALL)
    clients.pour(world, 0, "old", 30)
    for node in NODES:
        world.go(clients.submitter, node, "h")
    if not world.calm:
        kinds = "safety/journal chunks/0* blocks/0* log/0* log/manifest losses/list archive/owner"
        for pattern in kinds.split():
            _start_with_unreadable(world, pattern)
        _take_descriptors_away(world)
    clients.finish(world)
    world.kill(*NODES)
    for node in NODES:
        world.expect_fsck("N4", node, "disk afterwards", 0)


def _start_with_unreadable(world, pattern):
    world.kill(*NODES)
    files = {}
    for node in NODES:
        if found := [it for it in world.data(node).glob(pattern) if not it.suffix]:
            files[node] = max(found)
    world.fault(f"{pattern} fails to open at {list(files)}")
    for node, path in files.items():
        path.rename(world.data(node) / "aside")
        path.symlink_to(path.name)  # ELOOP, even for root
    world.start(*NODES)

    for node, path in files.items():
        # An archive's files are named from its own folder.
        name = str(path.relative_to(world.data(node))).removeprefix("archive/")
        what = f"{node} to name {name}"
        world.wait("N4", what, lambda: name in world.status(node).get("detail", ""), 20)
    time.sleep(2)
    for node, path in files.items():
        if world.expect("N4", f"{pattern} at {node} is left alone", path.is_symlink(), True):
            (world.data(node) / "aside").rename(path)
    world.settle(f"{pattern} can be read again", "N4")


def _take_descriptors_away(world):
    """They can open no file at all, and then only now and then."""
    world.fault("no descriptors")
    pids = [world.processes[node].pid for node in NODES]
    usual = {pid: resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in pids}
    for turn in range(100):
        for pid, (soft, hard) in usual.items():
            has_none = turn < 30 or world.random.random() < 0.5
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (0 if has_none else soft, hard))
        time.sleep(0.08)
    for pid, limits in usual.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    world.settle("no descriptors", "N4")
