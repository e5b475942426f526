"""Mirrors are split into shards, which fail, come and go (N63, N64)."""

import time

from promises.harness import charters, clients, mirroring, payers, periods
from promises.harness.charters import Charter
from promises.harness.clocks import present
from promises.harness.disks import fill, free
from promises.harness.mirroring import name_of
from promises.harness.world import HEALS_WITHIN, MIRRORS, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.copies import WITH_DEADLINES, race
from promises.scenarios.firms import Service
from promises.scenarios.members import start_load
from promises.scenarios.mirrors import FAULTS as MIRRORS_FAULTS
from promises.scenarios.mirrors import VOTERS_FAULTS, Mirror, await_read

# By each shard's id, the id of its mirror.
TWO_EACH = {11 + at: MIRRORS[at // 2] for at in range(2 * len(MIRRORS))}
# These lie on both sides of the 0.3 s and the 10 s after which a coordinator does without a shard.
AWAY_SECONDS = [0.2, 1, 4, 13]


def shards_of(world, mirror: int) -> list[int]:
    return [shard for shard, it in world.shards.items() if it == mirror]


class Shards(Service):
    """The shards of one mirror. Their faults count among no f, and overlap with all others."""

    def __init__(self, world, mirror: int):
        self.world, self.mirror, self.name = world, mirror, f"a shard of {name_of(mirror)}"

    def _any(self, dice) -> int:
        return dice.choice(shards_of(self.world, self.mirror))

    def _go_away(self, dice, kind: str):
        with faults.away(self.world, self._any(dice), kind):
            time.sleep(dice.choice(AWAY_SECONDS))

    def kill(self, dice):
        self._go_away(dice, "kill")

    def pause(self, dice):
        self._go_away(dice, "pause")

    def cut_off(self, dice):
        self._go_away(dice, "cut")

    def wipe(self, dice):
        faults.wipe(self.world, self._any(dice))

    def wipe_all(self, _):
        for it in shards_of(self.world, self.mirror):
            faults.wipe(self.world, it)

    def put_back(self, dice):
        faults.put_back(self.world, shard := self._any(dice))
        self.world.start(shard)

    def damage(self, dice):
        self.world.kill(shard := self._any(dice))
        faults.flip_bits(self.world, shard)
        self.world.start(shard)

    def fill(self, dice):
        fill(disk := self.world.data(self._any(dice)))
        time.sleep(dice.uniform(3, 8))
        free(disk)


# These leave the disks as they were.
PASSING_FAULTS = [Shards.kill, Shards.pause, Shards.cut_off]
FAULTS = [*PASSING_FAULTS, Shards.wipe, Shards.wipe_all, Shards.put_back]
FAULTS += [Shards.damage, Shards.fill]


def shards(world):
    """Shards, coordinators, validators and copies of a gateway all fail on their own schedules."""
    mirroring.found(world, SMALL, TWO_EACH)
    for it in MIRRORS:
        world.go(Shards(world, it).upset, FAULTS, (2, 10))
        world.go(Mirror(world, it).upset, MIRRORS_FAULTS, (10, 30))
    plan = [*VOTERS_FAULTS, handovers.new_keys]
    race(world, plan, rate=1000, deadlines=1, applications=WITH_DEADLINES)
    _expect_each_to_serve_alone(world, "N63")


def shards_and_charters(world):
    """A whole mirror gets shards, another loses all of its own, and the third swaps one."""
    grown, shrunk, swapped = MIRRORS
    world.spares = [15, 16, 17, 18]
    mirroring.found(world, SMALL, {11: shrunk, 12: shrunk, 13: swapped, 14: swapped})
    first = present()
    start_load(world)
    world.go(periods.accountant, "g", first)
    time.sleep(8)

    def kill_coordinator(mirror):
        return lambda: world.restart(mirror)

    def wipe_a_shard(mirror):
        return lambda: Shards(world, mirror).wipe(world.random)

    def kill_voters():
        faults.kill_all(world, None)

    _change(world, kill_coordinator(grown), added_to=[grown, grown])
    _change(world, wipe_a_shard(shrunk), removed=11)
    with faults.away(world, 13, "pause"):
        handovers.new_holder(world, world.random.choice(world.nodes))
    _change(world, kill_voters, added_to=[swapped], removed=14)
    _change(world, wipe_a_shard(grown), removed=12)

    periods.expect_all_to_work(world, "g", first)
    clients.finish(world)
    _expect_each_to_serve_alone(world, "N64")


def _change(world, fault, added_to=(), removed: int | None = None):
    """`fault()` comes in mid-handover. A removed shard is destroyed as soon as its epoch is over."""
    newcomers = [charters.enrol(world, "--shard-of", name_of(it)) for it in added_to]
    changes = [f"--add-shard={file}" for _, file in newcomers]
    changes += [f"--remove-shard={name_of(removed)}"] if removed else []
    world.fault(f"pass a charter with {changes}")
    charter = Charter(world, *changes).approve()
    for (shard, _), mirror in zip(newcomers, added_to, strict=True):
        charter.add_shard(shard, mirror)
    handovers.amid(world, charter, (lambda: None) if world.calm else fault)
    if removed:
        handovers.destroy(world, removed)
        del world.shards[removed]
    handovers.conclude(world, "N64")
    assert mirroring.await_readiness(world, "a change of shards", *MIRRORS, promises="N64")
    name = f"in-epoch-{world.epoch}"
    outcome, answer = payers.pay_up(world, "g", name, under="N64")
    if world.expect("N64", f"the payment {name}", outcome, "saved"):
        everybody = "--signers", ",".join(map(name_of, MIRRORS))
        await_read(world, "N64", world.cluster, answer["slot"], *everybody)
    time.sleep(3)


def _expect_each_to_serve_alone(world, promise: str):
    """Once no slot is unheld, a mirror needs no other node. `finish` has read all their damage."""

    def hold_all():
        every = [world.status(it) for it in world.mirrors]
        return all(it and it["unheld_slots"] == 0 and it["retrieved"] >= end for it in every)

    end = max(world.status(it).get("ordered", 0) for it in world.nodes)
    world.restart(*world.mirrors)  # so that they have nothing in their memory
    mirroring.await_readiness(world, "a restart", *world.mirrors, promises=promise)
    world.wait(promise, "the shards to hold every slot", hold_all, HEALS_WITHIN)
    world.kill(*world.nodes)
    for mirror in world.mirrors:
        got = clients.read_all(world, mirror, end)
        what = f"of {end} slots, mirror {mirror} and its shards alone serve"
        world.expect(promise, what, min(got, end), end)
