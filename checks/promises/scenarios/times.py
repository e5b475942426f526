"""Clocks are wrong and nodes fail, while clients read by time and make statements (G16, G17)."""

import time

from promises.harness import clients, mirroring, payers, periods
from promises.harness.clocks import HOUR, YEAR, give_clocks, set_clock
from promises.harness.world import MIRRORS, NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.export import racing_exporters
from promises.scenarios.members import start_load
from promises.scenarios.mirrors import FAULTS as MIRRORS_FAULTS
from promises.scenarios.mirrors import Mirror

# The limit of G16: so many seconds after a minute begins, the log has it.
MOVES_ON_WITHIN = 30
FAULTS = [faults.kill_all, faults.pause, faults.cut_off, faults.wipe, faults.stall]


def wrong_clocks(world):
    """Statements rest on checkpoints, and exporters race and fail."""
    give_clocks(world, NODES)
    world.found(SMALL)
    world.go(racing_exporters)
    _three_minutes(world)


def time_at_mirrors(world):
    """No validator downloads. Statements rest on the mirrors, which fail on their own schedule."""
    give_clocks(world, NODES)
    mirroring.found(world, SMALL)
    for it in MIRRORS:
        world.go(Mirror(world, it).upset, MIRRORS_FAULTS, (4, 16))
    _three_minutes(world)


def _three_minutes(world):
    first = clients.present_minute()
    start_load(world, rate=200)
    world.go(periods.accountant, "g", first)
    liar, wrong = world.random.sample(NODES, 2)
    plan = world.random.sample(FAULTS, len(FAULTS))

    # All that a liar can say about time is a minute, so a clock stands for one.
    _set_clocks(world, {liar: 10 * YEAR, wrong: 25 * HOUR})
    faults.in_turn(world, [*plan[:2], handovers.new_keys])
    await_next_minute(world)

    _set_clocks(world, {liar: -30 * YEAR})
    faults.in_turn(world, plan[2:4])
    await_next_minute(world)

    _set_clocks(world, {node: -HOUR * (1 + node) for node in NODES} | {liar: 10 * YEAR})
    faults.in_turn(world, [plan[4], handovers.new_keys_and_kill_all])
    outcome, _ = payers.pay_up(world, "g", "with-no-right-clock", under="G16")
    world.expect("G16", "a payment while no clock is right", outcome, "saved")

    _set_clocks(world, {})
    periods.expect_all_to_work(world, "g", first - 1, await_next_minute(world))
    clients.finish(world)


def _set_clocks(world, ahead: dict[int, int]):
    world.fault(f"put the clocks ahead by {ahead}")
    for node in [] if world.calm else NODES:
        set_clock(world, node, ahead.get(node, 0))


def await_next_minute(world) -> int:
    minute = clients.present_minute() + 1
    time.sleep(max(0, minute * 60 - time.time()))

    def has_come():
        return periods.logs_minute(world, world.honest[0]) >= minute

    assert world.wait("G16", "the log to reach a new minute", has_come, MOVES_ON_WITHIN)
    return minute
