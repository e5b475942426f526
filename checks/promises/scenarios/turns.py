"""One disk after another is lost or harmed, each as soon as the last has given the cue (N1)."""

import time

from promises.harness import clients, payers
from promises.harness.disks import copy, empty
from promises.harness.world import NODES, SMALL
from promises.scenarios.chunks import expect_pairs_to_serve
from promises.scenarios.faults import bystanders

TURNS = 12


def wipe_in_turn(world):
    """Each gets a new disk three times amid faults of the others, and may keep its archive."""
    world.found(SMALL)
    clients.pour(world, 0, "old", 40)
    world.gateway("g")
    world.go(payers.payer, "g", "p")
    world.go(clients.reader, ["g"], ["a", None])
    for node in NODES:
        world.go(clients.submitter, node, "h", size=5000)
        world.go(clients.reader, [node])
    order, kept = world.random.sample(NODES, len(NODES)), world.root / "kept"
    for turn in range(0 if world.calm else TURNS):
        node, keeps_archive = order[turn % 4], world.random.random() < 0.5
        archive = world.data(node) / "archive"
        world.fault(f"wipe {node}" + ", but for its archive" * keeps_archive)
        world.kill(node)
        world.spoil(node)
        copy(archive, kept)
        empty(world.data(node))
        if keeps_archive:
            copy(kept, archive)
        others = world.go(bystanders, node)
        world.start(node)
        for _ in range(world.random.randrange(3)):
            time.sleep(world.random.uniform(0.2, 3))
            world.restart(node)
        others.join()
        if not world.settle("a wipe", "G10 N1 N5"):
            break
    world.join()
    expect_pairs_to_serve(world, "N1 N7")
    clients.finish(world)
