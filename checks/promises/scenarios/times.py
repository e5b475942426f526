"""Clocks are wrong and nodes fail, while clients pay with deadlines and read by time."""

import time
from functools import partial

from promises.harness import clients, mirroring, payers, periods
from promises.harness.clocks import HOUR, YEAR, boot, give_clocks, present, set_clock, with_clock_of
from promises.harness.world import HEALS_WITHIN, MIRRORS, NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.export import racing_exporters
from promises.scenarios.firms import Gateway
from promises.scenarios.members import start_load
from promises.scenarios.mirrors import FAULTS as MIRRORS_FAULTS
from promises.scenarios.mirrors import Mirror
from promises.wire import call

FAULTS = [faults.kill_all, faults.pause, faults.cut_off, faults.wipe, faults.stall]
# The retention of keys in the case of that name, and how long before its end a key is retried.
RETENTION, RETRIED_BEFORE = 45, 8


def wrong_clocks(world):
    """Statements rest on checkpoints, and exporters race and fail (G16, G17, P9)."""
    give_clocks(world, [*NODES, "late"])
    world.found(SMALL)
    world.go(racing_exporters)
    _put_clocks_wrong(world)


def time_at_mirrors(world):
    """No validator downloads. Statements rest on the mirrors, which fail on their own schedule."""
    give_clocks(world, [*NODES, "late"])
    mirroring.found(world, SMALL)
    for it in MIRRORS:
        world.go(Mirror(world, it).upset, MIRRORS_FAULTS, (4, 16))
    _put_clocks_wrong(world)


def _put_clocks_wrong(world):
    first = present()
    start_load(world, rate=200)
    world.go(periods.accountant, "g", first)
    # Only the validators keep this one's payments from counting late.
    set_clock(world, "late", -HOUR)
    world.gateway("late")
    world.go(payers.hurrier, ["late"], "by-a-late-clock")
    liar, wrong, right = world.random.sample(NODES, 3)
    plan = world.random.sample(FAULTS, len(FAULTS))

    # A clock stands for a liar. Two that leap while they run must pause nothing.
    _set_clocks(world, {liar: 10 * YEAR, wrong: 25 * HOUR})
    faults.in_turn(world, [faults.stall, handovers.new_keys])
    periods.await_the_present(world, right, "two clocks have leapt")
    # After a restart those two may pause the log, until one of them is right.
    faults.in_turn(world, plan[:2])
    _set_clocks(world, {liar: 10 * YEAR})
    periods.await_the_present(world, right, "one of them is corrected")

    _set_clocks(world, {liar: -30 * YEAR})
    faults.in_turn(world, [*plan[2:], handovers.new_keys_and_kill_all])
    periods.await_the_present(world, right, "faults beside a late clock")

    _set_clocks(world, {node: HOUR * (1 + node) for node in NODES} | {liar: 10 * YEAR})
    outcome, _ = payers.pay_up(world, "g", "with-no-right-clock", under="G16")
    world.expect("G16", "a payment after all clocks have leapt ahead", outcome, "saved")
    _set_clocks(world, {node: -HOUR * (1 + node) for node in NODES} | {liar: 10 * YEAR})
    time.sleep(8)

    _set_clocks(world, {})
    periods.expect_all_to_work(world, "g", first)
    clients.finish(world)


def _set_clocks(world, ahead: dict[int, int]):
    world.fault(f"put the clocks ahead by {ahead}")
    for node in [] if world.calm else NODES:
        set_clock(world, node, ahead.get(node, 0))


def long_outage(world):
    """All validators start a day later by their clocks, within one boot and then in a new one (N62)."""
    give_clocks(world, [*NODES, "g"])
    world.found(SMALL)
    start_load(world, rate=200)
    time.sleep(5)
    if not world.calm:
        world.kill(*NODES)
        _set_clocks(world, dict.fromkeys(NODES, 25 * HOUR))
        set_clock(world, "g", 25 * HOUR)
        world.start(*NODES)
        world.settle("a day's outage", "N62")
        for node in world.random.sample(NODES, world.f + 1):
            time.sleep(5)
            times = [periods.logs_time(world, it) for it in NODES]
            world.expect("N62", "the times of what too few clocks vouch for", times, [0] * 4)
            words = "clock", "confirm", "--config", world.config(node)
            done = world.command(*words, env=with_clock_of(world, node))
            world.expect("N62", f"`clock confirm` ({done.stderr!r}) exits with", done.returncode, 0)
        world.note("most clocks are ahead")
    _await_saving(world)
    if not world.calm:
        world.kill(*NODES)
        _set_clocks(world, dict.fromkeys(NODES, 50 * HOUR))
        set_clock(world, "g", 50 * HOUR)
        for node in NODES:
            boot(world, node)
        world.start(*NODES)
        _await_saving(world)
    clients.finish(world)


def _await_saving(world):
    for node in NODES:
        saves = partial(periods.logs_time, world, node)
        world.wait("N62", f"validator {node} to save again", saves, HEALS_WITHIN)
    time.sleep(5)


def retention(world):
    """Copies forget keys as soon as they may, amid leaping clocks, kills and lost folders (P11)."""
    names = ["g0", "g1"]
    give_clocks(world, [*NODES, *names])
    world.found(SMALL, flags=["--key-retention", f"{RETENTION}s"])
    for name in names:
        gateway = Gateway(world, name, "--disk-mb", 64, account=0, homes=NODES)
        world.go(gateway.upset, [Gateway.kill_often, Gateway.wipe, Gateway.put_back], (8, 16))
    payers.pay_up(world, names, "forgotten")
    world.go(payers.bulk, names, "b", 500, each=20)
    for prefix in "pr":
        world.go(_retry_old_keys, names, prefix)
    for _ in range(3):
        for fault in faults.kill_all, faults.stall:
            leaper = world.random.choice(names)
            set_clock(world, leaper, 0 if world.calm else 25 * HOUR)
            _set_clocks(world, {world.random.choice(NODES): 10 * YEAR})
            faults.in_turn(world, [fault])
            set_clock(world, leaper, 0)
            _set_clocks(world, {})
            time.sleep(20)
    world.join()

    # The premise, which stays out of the record: an empty folder lacks a key of that age.
    world.gateway("new", "--disk-mb", 64, account=0)
    payers.pay_up(world, "new", "last")
    assert call(world.ports["new"], "/v1/transactions/forgotten")[0] == 404, "nothing is forgotten"
    clients.finish(world)


def _retry_old_keys(world, dice, gateways, prefix):
    """Pays, and tries each key again at every copy just before it may be forgotten."""
    sent = []
    for number in clients.turns(world, 0.1):
        sent.append((world.now(), name := f"{prefix}-{number}"))
        payers.pay_up(world, dice.sample(gateways, len(gateways)), name, timeout=1, under="P11")
        while sent and world.now() > sent[0][0] + RETENTION - RETRIED_BEFORE:
            since, name = sent.pop(0)
            for gateway in gateways:
                if world.now() < since + RETENTION - 2:
                    payers.pay(world, gateway, name, timeout=1, under="P11")
