"""One disk after another is lost or harmed, each as soon as the last has given the cue (N1)."""

import time
from functools import partial

from promises.harness import clients, payers
from promises.harness.disks import copy, empty
from promises.harness.processes import until
from promises.harness.world import HEALS_WITHIN, NODES, SMALL, is_cue
from promises.scenarios.chunks import READER, expect_pairs_to_serve
from promises.scenarios.faults import bystanders

TURNS = 12


def at_the_cue(world):
    """Two are killed the moment that a new disk gives the cue, so it must have all its shares."""
    world.found(SMALL)
    world.go(clients.submitter, READER, "h", size=5000, pause=0.02)

    def gives_the_cue(node):
        return (status := world.status(node)) and is_cue(status)

    for turn, node in enumerate(world.random.sample(range(READER), READER)):
        others = [it for it in range(READER) if it != node]
        clients.pour(world, others[0], f"t{turn}", 30)
        world.restart(READER)  # so that it has only its own chunk of what it has thinned
        world.settle("the load")
        end = world.status(READER)["retrieved"]
        world.fault(f"wipe {node}")
        world.kill(node)
        world.spoil(node)
        empty(world.data(node))
        world.configure(node, vote_only=turn == 1)
        world.start(node)
        has_cue = until(partial(gives_the_cue, node), HEALS_WITHIN, 0.002) is not None
        world.kill(*others)
        if world.expect("G10 N5", f"validator {node} gives the cue after a wipe", has_cue, True):
            got = min(clients.read_all(world, READER, end), end)
            world.expect("N1", f"of {end} slots, {node} at its cue and {READER} serve", got, end)
        world.start(*others)
        world.settle("two were killed")
    clients.finish(world)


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
