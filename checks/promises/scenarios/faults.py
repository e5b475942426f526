"""The faults that `mixed` does to validators. Each takes the world and its victim."""

import shutil
import signal
import time
from contextlib import contextmanager, nullcontext

from promises.harness import clients
from promises.harness.disks import copy, empty, fill, flip, free
from promises.harness.world import PORT
from promises.wire import call

# N2 says 3 s, and this leaves one more for a busy machine.
STOPS_WITHIN = 4


def kill_one(world, node):
    world.kill(node)
    other = world.next_to(node)
    is_served = clients.read_all(world, other, 1) > 0
    world.expect("N7", f"validator {other} serves slot 0 while {node} is dead", is_served, True)
    time.sleep(5)
    world.start(node)


def kill_all(world, _):
    for _ in range(2):
        world.restart(*world.nodes)
        time.sleep(world.random.uniform(0.2, 3))


def stop_and_move(world, node):
    start = world.now()
    world.kill(node, how=signal.SIGTERM)
    seconds = round(world.now() - start, 2)
    world.note("waited", promises="N2", what="a stop", seconds=seconds, limit=STOPS_WITHIN)
    copy(world.data(node), world.root / "backup")
    copy(world.root / "backup", world.data(node))
    said = world.command("node", "--config", world.config(node), "--moved")
    world.expect("N5", "`node --moved` exits with", said.returncode, 0)
    world.start(node)


def pause(world, node):
    with world.paused(node):
        time.sleep(world.random.uniform(4, 12))


def cut_off(world, node):
    with world.cut_off(node):
        time.sleep(world.random.uniform(6, 13))


def no_quorum(world, node):
    dead, alive = [node, world.next_to(node)], world.next_to(node, 2)
    world.kill(*dead)
    time.sleep(9)

    def expect(what, got, wanted):
        world.expect("N9", f"with no quorum, {what}", got, wanted)

    is_saved = bool(clients.submit(world, alive, "no-quorum", 20, timeout=3))
    expect("a new transaction is saved", is_saved, False)
    is_current = bool(clients.read(world, alive, 0, 1, timeout=3, current=True))
    expect("a current read passes", is_current, False)
    expect("/readyz", call(PORT + alive, "/readyz")[0], 503)
    expect("/livez", call(PORT + alive, "/livez")[0], 200)
    expect("`status` exits with", world.command("status", "--cluster", world.cluster).returncode, 1)
    recent = world.status(alive)["retrieved"] - 5
    expect("a plain read passes", bool(clients.read(world, alive, recent)), True)
    world.start(*dead)


def stall(world, node):
    """No quorum is left for longer than any deadline."""
    with world.paused(node, world.next_to(node)):
        time.sleep(world.random.uniform(2, 6))


def wipe(world, node):
    world.kill(node)
    world.spoil(node)
    empty(world.data(node))
    world.flipped.discard(node)
    world.start(node)
    time.sleep(world.random.uniform(0.5, 3))
    world.restart(node)


def put_back(world, node):
    with world.paused(node):
        time.sleep(0.2)
        world.back_up(node)
    time.sleep(5)
    world.kill(node)
    world.spoil(node)
    world.put_back(node)


def restore_by_runbook(world, node):
    put_back(world, node)
    (world.data(node) / "safety/journal").unlink()
    world.start(node)


def copied_disk(world, node):
    """It must know that its folder is a copy, though no peer is there to tell that it is old."""

    def says_so():
        status = world.status(node)
        return status and status["state"] != "voting" and "is a copy" in status["detail"]

    put_back(world, node)
    with world.cut_off(node):
        world.start(node)
        world.wait("N39", "`status` to report a copied folder", says_so, 30)


def old_disk(world, node):
    """It is called a folder that was only moved, so that only peers can expose it."""
    put_back(world, node)
    world.command("node", "--config", world.config(node), "--moved")
    world.start(node)
    world.wait(
        "N5", "`status` to report the old disk", lambda: world.status(node).get("disk_was_old"), 30
    )


def lose_log(world, node):
    world.kill(node)
    world.spoil(node)
    shutil.rmtree(world.data(node) / "log")
    world.start(node)


def flip_bits(world, node, folders=("",)):
    world.spoil(node)
    world.flipped.add(node)
    for path in sorted(it for folder in folders for it in (world.data(node) / folder).rglob("*")):
        try:
            if path.is_file() and world.random.random() < 0.5:
                flip(path, world.random.randrange(path.stat().st_size))
        except (OSError, ValueError, IndexError):
            pass  # It is empty, or the validator has just deleted it.


def read_damage(world, node):
    """Damage that nobody has read still counts among the f."""
    if world.settle("flipped bits"):
        end = world.status(node)["retrieved"]
        world.note("served", node=node, got=clients.read_all(world, node, end), end=end)


def damage_stopped(world, node):
    world.kill(node)
    flip_bits(world, node)
    world.start(node)
    read_damage(world, node)


def damage_running(world, node):
    flip_bits(world, node, ["log", "blocks", "chunks"])
    time.sleep(3)
    read_damage(world, node)
    # Only a start reads all the blocks and chunks.
    world.restart(node)


def lose_log_running(world, node):
    fill(world.data(node))
    time.sleep(2)
    with world.paused(node):
        time.sleep(0.1)
        world.spoil(node)
        empty(world.data(node) / "log")
        free(world.data(node))
    time.sleep(4)
    world.restart(node)
    read_damage(world, node)


def fill_one(world, node, others=()):
    nodes = {node, *others}
    for it in nodes:
        fill(world.data(it))

    def one_says_why():
        return any(
            it and it["state"] == "halted" and it["detail"] for it in map(world.status, nodes)
        )

    world.wait("N3", "a full disk to be reported", one_says_why, 60)
    time.sleep(4)
    if world.random.random() < 0.5:
        world.restart(node)
        time.sleep(1)
    for it in nodes:
        free(world.data(it))


def fill_all(world, node):
    fill_one(world, node, world.nodes)


@contextmanager
def away(world, node, kind: str):
    """It is dead ("kill"), paused ("pause") or cut off ("cut") meanwhile."""
    if kind == "kill":
        world.kill(node)
    with {"pause": world.paused, "cut": world.cut_off}.get(kind, nullcontext)(node):
        yield
    if kind == "kill":
        world.start(node)


def bystanders(world, dice, victim):
    """Kills, pauses and cuts of the other validators, which do not count among the f."""
    end = world.now() + 10
    while world.now() < end:
        node = dice.choice([it for it in world.nodes if it != victim])
        kind = dice.choice(["kill", "kill", "pause", "cut"])
        world.fault(f"meanwhile {kind} {node}")
        with away(world, node, kind):
            time.sleep(dice.uniform(0, 3))
        time.sleep(dice.uniform(0, 1))


def in_turn(world, faults, amid_others=()):
    """Does each to any validator, once all have given the cue. `amid_others` are places in the list."""
    for at, fault in enumerate(faults):
        node = world.random.choice(world.nodes)
        if not world.calm:
            world.fault(f"{fault.__name__} {node}")
            others = at in amid_others and world.go(bystanders, node)
            fault(world, node)
            if others:
                others.join()
        if not world.settle(fault.__name__, "G10 " + KEEPS.get(fault, "")):
            break
        time.sleep(5 if world.calm else 1)


ALONE = [
    kill_one,
    kill_all,
    stop_and_move,
    pause,
    cut_off,
    no_quorum,
    wipe,
    old_disk,
    copied_disk,
    damage_stopped,
    damage_running,
    fill_all,
]
# These come while the bystanders have faults of their own.
AMID_OTHERS = [
    wipe,
    restore_by_runbook,
    lose_log,
    lose_log_running,
    damage_stopped,
    damage_running,
    fill_one,
]
# Beside G10, the promises that are broken if the cue does not come after a fault.
KEEPS = {
    kill_one: "N2",
    kill_all: "N2",
    stop_and_move: "N2 N5",
    no_quorum: "N9",
    fill_one: "N3",
    fill_all: "N3",
}
KEEPS |= dict.fromkeys([wipe, restore_by_runbook, old_disk, copied_disk], "N5")
