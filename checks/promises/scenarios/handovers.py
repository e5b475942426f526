"""Changes of members, alone and amid faults. Like a fault, each takes the world and a validator.

A seat that changes counts among the f until its cue, so no other disk is harmed meanwhile.
"""

import time
from contextlib import contextmanager, nullcontext

from promises.harness import charters, clients
from promises.harness.charters import Charter
from promises.harness.disks import copy, empty
from promises.harness.world import HEALS_WITHIN
from promises.judge.proofs import epoch_that_signed
from promises.scenarios import faults

# A handover on one machine takes about so many seconds, from the start of `charter submit`.
TAKES = 0.8


def conclude(world, promises="N48", but=()):
    """All must enter the epoch and give the cue, before any operator has touched a cluster file."""
    awake = [it for it in world.honest if it not in but]
    assert charters.await_epoch(world, promises, *awake)
    assert world.settle(f"the handover to epoch {world.epoch}", f"G10 {promises}", but=but)
    name = f"in-epoch-{world.epoch}-of-{len(awake)}"
    # A validator that doubts its clock refuses plain transactions.
    takers = [it for it in awake if not world.clocks_ahead.get(it)]
    if answer := clients.insist(world, world.random.choice(takers), name, 100):
        world.note("receipt", receipt=answer["receipt"], account=None, **clients.position(answer))
        epoch = epoch_that_signed(answer["receipt"])
        world.expect("N48", "a new receipt has acks of the epoch", epoch, world.epoch)
    if not but:
        charters.update_copies(world)


def switch_off(world, leaver: int):
    """Its disk and its key are destroyed the moment that it allows that."""

    def may_go():
        return world.status(leaver).get("membership") == "left"

    assert world.wait("N51", f"{leaver} to say that it may be switched off", may_go, HEALS_WITHIN)
    destroy(world, leaver)


def destroy(world, node: int):
    world.kill(node)
    empty(world.data(node))
    world.config(node).with_name("node.key").unlink()


def amid(world, charter: Charter, fault):
    """`fault()` comes at any moment of the handover. The command is killed too, and run again."""
    world.command(*charter.submitting(), timeout=world.random.uniform(0.05, TAKES))
    fault()
    charter.submit()


@contextmanager
def _without(world, node: int, kinds=("kill", "pause", "cut")):
    world.fault(f"meanwhile {(kind := world.random.choice(kinds))} {node}")
    with faults.away(world, node, kind):
        yield
        time.sleep(world.random.uniform(1, 4))


# New keys.


def new_keys(world, node, but=()):
    Charter(world, *charters.rotate(world, node)).approve().submit()
    conclude(world, but=but)


def new_keys_while_it_is_away(world, node, away=None):
    charter = Charter(world, *charters.rotate(world, node)).approve()
    with _without(world, node if away is None else away):
        charter.submit()
    conclude(world, "N53")


def new_keys_while_another_is_away(world, node):
    new_keys_while_it_is_away(world, node, world.next_to(node))


def new_keys_and_kill_all(world, node):
    charter = Charter(world, *charters.rotate(world, node)).approve()
    amid(world, charter, lambda: faults.kill_all(world, node))
    conclude(world, "N48 N2")


def new_keys_and_wipe(world, node):
    charter = Charter(world, *charters.rotate(world, node)).approve()
    amid(world, charter, lambda: faults.wipe(world, node))
    conclude(world, "N53")


# A charter that changes no seat.


def wipe_in_a_handover(world, node):
    amid(world, Charter(world).approve(), lambda: faults.wipe(world, node))
    conclude(world, "N53")


def disk_of_the_last_epoch(world, node):
    """It is called a folder that was only moved. Half of the time its keys have changed since."""
    changes = charters.rotate(world, node) if world.random.random() < 0.5 else []
    with world.paused(node):
        time.sleep(0.2)
        world.back_up(node)
    Charter(world, *changes).approve().submit()
    time.sleep(world.random.uniform(0, 2))
    world.kill(node)
    world.spoil(node)
    world.put_back(node)
    world.command("node", "--config", world.config(node), "--moved")
    world.start(node)
    conclude(world, "N53")


# New holders.


def _succeed(world, leaver: int) -> tuple[Charter, int]:
    newcomer, file = charters.enrol(world)
    copy(world.data(newcomer), world.root / f"backup-{newcomer}")
    charter = Charter(world, "--seat", f"{world.nodes.index(leaver)}={file}").approve(leaver)
    charter.seat(newcomer, leaver)
    return charter, newcomer


def new_holder(world, node, but=(), meanwhile=nullcontext):
    """The charter is submitted within the context `meanwhile(newcomer)`."""
    charter, newcomer = _succeed(world, node)
    with meanwhile(newcomer):
        charter.submit()
    switch_off(world, node)
    conclude(world, "N48 N51", but)


def new_holder_while_the_leaver_is_cut_off(world, node):
    """It goes on accepting transactions, which it must then hand on."""
    new_holder(world, node, meanwhile=lambda _: _without(world, node, ["cut"]))


def new_holder_while_one_is_away(world, node):
    new_holder(world, node, meanwhile=lambda _: _without(world, world.random.choice(world.nodes)))


def new_holder_and_kill_all(world, node):
    charter, _ = _succeed(world, node)
    amid(world, charter, lambda: world.restart(node, *world.nodes))
    switch_off(world, node)
    conclude(world, "N48 N51 N2")


def new_holder_that_loses_its_disk(world, node):
    @contextmanager
    def wipe_afterwards(newcomer):
        yield
        time.sleep(world.random.uniform(0, 1))
        faults.wipe(world, newcomer)

    new_holder(world, node, meanwhile=wipe_afterwards)


def new_holder_that_goes_back(world, node):
    """After it has voted, it gets the folder back that `enrol` made, which says that it never has."""
    charter, newcomer = _succeed(world, node)
    charter.submit()
    clients.insist(world, newcomer, f"before-{newcomer}-goes-back", 100)
    world.kill(newcomer)
    world.spoil(newcomer)
    copy(world.root / f"backup-{newcomer}", world.data(newcomer))
    world.start(newcomer)
    switch_off(world, node)
    conclude(world, "N53")


OF_KEYS = [new_keys_while_it_is_away, new_keys_while_another_is_away, new_keys_and_kill_all]
OF_KEYS += [new_keys_and_wipe, wipe_in_a_handover, disk_of_the_last_epoch]
OF_HOLDERS = [new_holder_while_the_leaver_is_cut_off, new_holder_while_one_is_away]
OF_HOLDERS += [new_holder_and_kill_all, new_holder_that_loses_its_disk]
