"""A cluster of the previous release is rolled to this one, back, and forth again (N56, N60)."""

import signal
import time

from promises import REPOSITORY
from promises.harness import charters, clients, mirroring, payers
from promises.harness.world import MIRRORS, NODES, SMALL
from promises.scenarios.export import racing_exporters
from promises.scenarios.firms import start_payees

# checks/promises/run builds it.
PREVIOUS = REPOSITORY / "target/previous/tidelog"
GATEWAYS = ["writer", "standby"]


def roll(world):
    present, world.tidelog, world.witness = world.tidelog, PREVIOUS, ""
    mirroring.found(world, SMALL)
    for name in GATEWAYS:
        world.gateway(name, account=0)
    _, first = payers.pay_up(world, "writer", "before-the-roll", under="N56")
    _start_load(world)

    for program in present, PREVIOUS, present:
        _install(world, program)
    # That ends the exporters too, of which some may not have been restarted yet.
    world.join()
    world.go(payers.bulk, GATEWAYS, "later", 1000, each=20)
    charters.Charter(world, "--protocol", world.status(0)["newest_protocol"]).approve().submit()
    charters.await_epoch(world, "N56", *NODES, *MIRRORS)
    world.settle("the rise of the protocol", "N56")

    for name in GATEWAYS:
        _, again = payers.pay_up(world, name, "before-the-roll", under="N60")
        what = f"the position of an earlier key at the {name}"
        world.expect("N60", what, clients.position(again), clients.position(first))
        outcome, _ = payers.pay_up(world, name, f"last-at-{name}", under="N56")
        world.expect("N56", f"a last payment at the {name}", outcome, "saved")
    verifies = clients.verify(world, first["receipt"]) is not None
    world.expect("N60", "an earlier receipt verifies", verifies, True)
    clients.finish(world)
    world.kill(*NODES)
    for node in NODES:
        world.expect_fsck("N60", node, "rolled disk", 0)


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


def _install(world, program):
    """Restarts one process at a time. A rollback takes them in the opposite order."""
    is_upgrade, names = program != PREVIOUS, [*NODES, *MIRRORS, *GATEWAYS]
    # Commands and exporters are upgraded last.
    world.tidelog, world.witness = PREVIOUS, 'witness.folder = "."\n' * is_upgrade
    for name in names if is_upgrade else reversed(names):
        world.fault(f"{name} is {'upgraded' if is_upgrade else 'rolled back'}")
        world.kill(name, how=signal.SIGTERM)
        world.program_of[name] = program
        if name in GATEWAYS:
            world.gateway(name)
        elif name in MIRRORS:
            world.start(name)
            mirroring.await_readiness(world, "a change of release", name, promises="N56")
        else:
            world.configure(name, None)
            world.start(name)
            world.settle("a change of release", "N56")
        time.sleep(2)
    world.tidelog = program
