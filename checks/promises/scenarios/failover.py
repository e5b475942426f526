"""A gateway under load loses its validator, or is killed itself."""

import time
from contextlib import ExitStack

from promises.harness import clients, payers
from promises.harness.processes import until
from promises.harness.world import NODES

# Orders as slowly as a large cluster does, so that as much is in flight.
PACE = "[ordering]\nbatch_interval_ms = 500\nblock_interval_ms = 1000\nview_timeout_ms = 2000\n"
SAVED_WITHIN = 60


def under_load(world, fault):
    """At 50,000 payments a second, none may wait long while a control is saved at once (N23)."""
    world.found(PACE)
    home = world.random.choice(NODES)
    world.gateway("g", node=home)
    world.go(payers.bulk, "g", "load", 50_000)
    world.go(clients.submitter, (home + 1) % 4, "h", lane="control")
    time.sleep(5 + world.random.random())
    with ExitStack() as faults:
        if not world.calm:
            world.fault(fault.__name__)
            fault(home, faults)
        time.sleep(7)
        world.join()
        world.note("compare", promises="N23", lane="load", control="control", limit=SAVED_WITHIN)
        folder_mb = (world.metric("g", "disk_bytes") or 0) // 10**6
        world.note("figure", what="the folder, in MB", value=folder_mb)
    clients.finish(world)


def hung_home(world):
    """The gateway's validator stops for good, and keeps its sockets."""

    def hang(home, faults):
        # Late between two blocks, so that it has dispersed batches which the others will order.
        block = world.status(home)["block"]
        until(lambda: world.status(home)["block"] > block, 5, 0.01)
        time.sleep(0.75)
        faults.enter_context(world.paused(home))

    under_load(world, hang)


def dead_home(world):
    """The gateway's validator is killed."""

    def kill(home, faults):
        # After a slow moment, so that what is in flight does not depend on luck.
        with world.paused((home + 2) % 4, (home + 3) % 4):
            time.sleep(1.5)
        time.sleep(0.3)
        world.kill(home)
        faults.callback(world.start, home)

    under_load(world, kill)


def restart(world):
    """The gateway is killed with a backlog, and started again."""

    def backlog(home, _):
        with world.paused((home + 2) % 4, (home + 3) % 4):
            time.sleep(3)
            world.kill("g")
        time.sleep(1)
        world.expect("N24", "a start after a kill under load", world.gateway("g", node=home), None)

    under_load(world, backlog)


def resent(world):
    """Home hangs, or the gateway comes back elsewhere, so batches are ordered twice (N37)."""
    world.found(
        "[ordering]\nbatch_interval_ms = 100\nblock_interval_ms = 300\nview_timeout_ms = 1000\n"
    )
    world.gateway("g", node=0)
    world.go(payers.bulk, "g", "b", 1000, each=20)
    world.go(payers.payer, "g", "p")
    world.go(payers.quitter, "g", "q")
    home = 0
    for turn in range(8):
        time.sleep(2 + world.random.random())
        if world.calm:
            continue
        world.fault(f"hang {home}" if turn % 2 else "kill g")
        if turn % 2:
            with world.paused(home):
                time.sleep(5)
        else:
            world.kill("g")
            world.gateway("g", node=(home := (home + 1) % 4))
    clients.finish(world)
