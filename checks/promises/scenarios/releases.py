"""A cluster of the previous release is cut over to this one, as docs/upgrading.md says (N56, N60)."""

import signal
import time

from promises import REPOSITORY
from promises.harness import charters, clients, mirroring, payers
from promises.harness.world import HEALS_WITHIN, MIRRORS, NODES, SMALL
from promises.scenarios import faults
from promises.scenarios.export import racing_exporters
from promises.scenarios.firms import start_payees

# checks/promises/run builds it.
PREVIOUS = REPOSITORY / "target/previous/tidelog"
GATEWAYS = ["writer", "standby"]
EVERYBODY = [*NODES, *MIRRORS, *GATEWAYS]
PROTOCOL = 5


def cut_over(world):
    present, world.tidelog = world.tidelog, PREVIOUS
    world.program_of = dict.fromkeys(EVERYBODY, PREVIOUS)
    mirroring.found(world, SMALL)
    for name in GATEWAYS:
        world.gateway(name, account=0)
    _, first = payers.pay_up(world, "writer", "before-the-cut-over", under="N56")
    _start_load(world)

    for name in world.random.choice(NODES), world.random.choice(MIRRORS), "standby":
        world.fault(f"{name} is switched too early, and back")
        _switch(world, name, present)
        time.sleep(2)
        _switch(world, name, PREVIOUS)
        _await_everybody(world, "a switch back")
    world.tidelog = present
    _hand_over(world, missed=[world.random.choice(it) for it in (NODES, MIRRORS, GATEWAYS)])
    for it in payers.hurrier, payers.canceller:
        world.go(it, GATEWAYS, it.__name__)
    faults.in_turn(world, [faults.kill_all, faults.wipe, faults.stall])
    world.join()

    for name in GATEWAYS:
        _, again = payers.pay_up(world, name, "before-the-cut-over", under="N60")
        what = f"the position of an earlier key at the {name}"
        world.expect("N60", what, clients.position(again), clients.position(first))
        outcome, _ = payers.pay_up(world, name, f"last-at-{name}", under="N56")
        world.expect("N56", f"a last payment at the {name}", outcome, "saved")
    verifies = clients.verify(world, first["receipt"]) is not None
    world.expect("N60", "an earlier receipt verifies", verifies, True)
    clients.finish(world)
    world.kill(*NODES)
    for node in NODES:
        world.expect_fsck("N60", node, "disk after the cut-over", 0)


def _start_load(world):
    for prefix in "pr":
        world.go(payers.roamer, GATEWAYS, prefix)
    world.go(payers.bulk, GATEWAYS, "b", 1000, each=20)
    start_payees(world, GATEWAYS)
    world.go(racing_exporters)
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.streamer, node, f"s{node}")
    time.sleep(10)


def _hand_over(world, missed: list):
    """Those that have `missed` it are dead until the others have paid."""
    charter = charters.Charter(world, "--protocol", PROTOCOL).approve()
    world.fault(f"kill {missed}, and cut over")
    world.kill(*missed)
    armed = [world.go(_switch_at_the_handover, it) for it in EVERYBODY if it not in missed]
    charter.submit()
    for it in armed:
        it.join()
    outcome, _ = payers.pay_up(world, GATEWAYS, "after-the-cut-over", under="N56")
    world.expect("N56", "a payment after the cut-over", outcome, "saved")
    for name in missed:
        _switch(world, name, world.tidelog)
    charters.await_epoch(world, "N56", *NODES, *MIRRORS)
    _await_everybody(world, "the cut-over")


def _switch_at_the_handover(world, _, name):
    cluster = world.cluster_with_ports(f"operator-of-{name}", {})
    words = "charter", "wait", "--protocol", PROTOCOL, "--cluster", cluster
    charters.operate(world, *words, promises="N56", timeout=2 * HEALS_WITHIN)
    _switch(world, name, world.tidelog)


def _switch(world, name, program):
    if name in world.processes:
        world.kill(name, how=signal.SIGTERM)
    world.program_of[name] = program
    if name in GATEWAYS:
        world.launch_gateway(name)
    else:
        world.start(name)


def _await_everybody(world, after: str):
    world.settle(after, "N56")
    mirroring.await_readiness(world, after, *MIRRORS, promises="N56")
