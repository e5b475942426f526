"""The brief's three failures at scale, with four validators (C6 to C8). The lab has them with 16."""

import time

from promises.harness import clients
from promises.harness.world import HEALS_WITHIN, SMALL

FAST, ODD_ONE = range(3), 3
THIN_MBPS, SECONDS = 4, 60
# Each fast validator saves so much in that time. Together that is four times what the thin link
# carries, and over six times the chunk store.
EACH_MB = 40


def _expect_to_keep_pace(world, promise: str, beside: str):
    def pour(world, _, node):
        clients.pour(world, node, f"poured-{node}", EACH_MB)
        done.append(node)

    done = []
    threads = [world.go(pour, node) for node in FAST]
    what = f"{len(FAST) * EACH_MB} MB to be saved beside {beside}"
    world.wait(promise, what, lambda: len(done) == len(FAST), SECONDS)
    for it in threads:
        it.join()


def thin_link(world):
    """The others must not fall to its pace. It must stay bounded, get its turns, and catch up."""
    world.found(SMALL, port_mb=0)
    world.skip("C6 C8", "the brief's figures, which take scenarios/many-machines")
    world.note("laggard", node=ODD_ONE)
    world.fault(f"throttle {ODD_ONE} to {THIN_MBPS} Mbps")
    with world.throttled(ODD_ONE, THIN_MBPS):
        world.go(clients.submitter, ODD_ONE, "h")
        _expect_to_keep_pace(world, "C6", "a thin link")
        answer = clients.insist(world, ODD_ONE, "from-behind", 100, patience=SECONDS)
        world.expect("C8", "a validator that lags gets a transaction saved", bool(answer), True)
        end = world.status(0)["ordered"]
        assert world.status(ODD_ONE)["retrieved"] < end

    def has_caught_up():
        return world.status(ODD_ONE).get("retrieved", 0) >= end

    world.wait("C8", "it to catch up once its link is back", has_caught_up, HEALS_WITHIN)
    clients.finish(world)


def bad_batches(world):
    """A liar whose quota is lifted offers 500 inconsistent batches a second."""
    world.found(quota={"batches_per_s": 1000})
    world.note("miscoding")
    world.make_liar(ODD_ONE)
    world.tell_lies(ODD_ONE, {"BadEncoding": {"batches_per_s": 500, "batch_bytes": 16_000}})
    time.sleep(3)
    _expect_to_keep_pace(world, "C7", "inconsistent batches")
    world.kill(ODD_ONE)
    end = world.status(0)["ordered"]
    first, *others = [
        [it for it in clients.read_rows(world, n, end) if it.slot < end] for n in FAST
    ]
    world.expect("C7", "the honest validators agree", all(it == first for it in others), True)
    assert world.calm or world.status(0)["invalid_batches"] > 0
    clients.finish(world)
