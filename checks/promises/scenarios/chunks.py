"""Finds out from outside whether a validator still has its chunk of a slot.

Validator 3 has thinned the slot, and so has only a chunk of its own. With two others killed, it can
serve the slot only if the last one gives it a second.
"""

import time

from promises.harness import clients
from promises.harness.processes import until
from promises.harness.world import NODES

READER = 3
FETCHES_WITHIN = 40


def chunks_of(world, holder, slots, sound) -> str | None:
    """Says "there", or "gone" if two `sound` slots come and these do not, or else None."""

    def is_connected():
        status = world.status(READER)
        return status and status["state"] == "voting" and status["peers"] == 3

    world.restart(READER)  # so that it has nothing in its memory
    until(is_connected, 30)
    others = [node for node in NODES if node not in (holder, READER)]
    came, end = set(), world.now() + FETCHES_WITHIN
    world.kill(*others)

    def fetch(world, _, slot, seconds=FETCHES_WITHIN):
        start = world.now()
        while world.now() < min(end, start + seconds) and slot not in came:
            page = clients.read(world, READER, slot, 1, timeout=2)
            if page and page["next"] > slot:
                came.add(slot)
            else:
                time.sleep(0.1)

    def have_come():
        return came >= set(slots)

    threads = [world.go(fetch, slot) for slot in slots]
    for slot in sound:
        if until(have_come, 3) is None:
            fetch(world, None, slot, 8)
    until(have_come, 3 if sound else FETCHES_WITHIN)
    end = 0
    for it in threads:
        it.join()
    world.start(*others)
    world.settle("two were killed")
    return "there" if have_come() else "gone" if len(came & set(sound)) > 1 else None


def expect_chunk(world, holder, slot, sound, story) -> bool:
    """After the cue the chunk must be there (N1). Returns False if it is gone."""
    if outcome := chunks_of(world, holder, [slot], sound):
        what = f"validator {holder} {story} and gave the cue, and its chunk of slot {slot} is"
        return world.expect("N1", what, outcome, "there")
    world.skip("N1", f"validator {holder} does not even give chunks that are sound")
    return True


def start_downloading(world, node):
    """A validator that has only voted rebuilds the log from chunks (N6)."""

    def has_downloaded():
        it = world.status(node)
        return it and it["state"] == "voting" and it["retrieved"] == it["ordered"] > 0

    world.configure(node, vote_only=False)
    world.restart(node)
    world.wait("N6", "a vote-only validator to download the log", has_downloaded, 90)


def expect_pairs_to_serve(world, promises: str):
    """Any two must serve the whole log alone, so each has its chunk of every thinned slot."""
    order = world.random.sample(world.nodes, len(world.nodes))
    for pair, others in (order[:2], order[2:]), (order[2:], order[:2]):
        world.restart(*pair)  # so that they have nothing in their memory
        world.settle("a restart")
        end = min(world.status(node)["retrieved"] for node in pair)
        world.kill(*others)
        got = clients.read_all(world, pair[0], end)
        world.expect(promises, f"of {end} slots, {pair} alone serve", min(got, end), end)
        world.start(*others)
        world.settle("two were killed")
