"""Seats are added and removed, and a leaver hands on what it has accepted (N57 to N59)."""

import time
from contextlib import contextmanager
from functools import partial

from promises.harness import charters, clients, periods
from promises.harness.charters import Charter
from promises.harness.clocks import present
from promises.harness.disks import empty
from promises.harness.world import NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.firms import Gateway, start_applications
from promises.scenarios.members import start_clients, start_load


def resizes(world):
    """Four seats become five, seven, five and four, each amid other faults (N57, N58)."""
    world.spares, first = [4, 5, 6], present()
    world.found(SMALL)
    # No operator ever touches its cluster file.
    gateway = Gateway(world, "g", homes=NODES, cluster=world.founding_file)
    world.go(gateway.upset, [Gateway.kill, Gateway.kill_often, Gateway.pause], (8, 14))
    start_applications(world, ["g"], rate=500, each=20)
    world.go(periods.accountant, "g", first)
    for node in NODES:
        start_clients(world, node)
    clients.pour(world, 0, "old", 30)
    ways = world.random.sample([_amid_bystanders, _amid_kills_of_all] * 2, 4)

    for count in 1, 2:
        _grow(world, count, ways.pop())
    _expect_to_serve_alone(world, world.nodes[4:])
    _lose_disks(world, world.random.sample(NODES, world.f))
    for count in 2, 1:
        _shrink(world, count, ways.pop())
    _expect_to_serve_alone(world, world.random.sample(NODES, 3))
    periods.expect_all_to_work(world, "g", first)
    clients.finish(world)


def _amid_bystanders(world, charter: Charter):
    others = [] if world.calm else [world.go(faults.bystanders, None)]
    charter.submit()
    for it in others:
        it.join()


def _amid_kills_of_all(world, charter: Charter):
    running = [it for it in world.everybody if it in world.processes and not world.calm]
    handovers.amid(world, charter, lambda: world.restart(*running))


def _grow(world, count: int, submit):
    files = dict(charters.enrol(world) for _ in range(count))
    charter = Charter(world, *(f"--add-seat={it}" for it in files.values()))
    charter.make_coin(*world.nodes, *files).approve()
    for node in files:
        charter.add_seat(node)
    submit(world, charter)
    handovers.conclude(world, "N57")
    for node in files:
        start_clients(world, node)
    # So batches of this code are thinned too.
    clients.pour(world, node, f"among-{len(world.nodes)}", 20)


def _shrink(world, count: int, submit):
    stayers, leavers = world.nodes[:-count], world.nodes[-count:]
    charter = Charter(world, *(f"--remove-seat={world.nodes.index(it)}" for it in leavers))
    charter.make_coin(*stayers).approve()
    world.nodes, world.leavers = stayers, world.leavers + leavers
    submit(world, charter)
    for it in leavers:
        handovers.switch_off(world, it)
    handovers.conclude(world, "N57 N51")


def _lose_disks(world, nodes: list[int]):
    """As many as only the larger committee bears."""
    world.fault(f"wipe {nodes}")
    world.kill(*nodes)
    is_saved = bool(clients.insist(world, world.nodes[-1], "without-two-founders", 100))
    world.expect("N57", "what needs the votes of all new seats is saved", is_saved, True)
    for it in nodes:
        world.spoil(it)
        empty(world.data(it))
    world.start(*nodes)
    assert world.settle("the loss of two disks", "G10 N58")


def _expect_to_serve_alone(world, nodes: list[int]):
    others = [it for it in world.nodes if it not in nodes]
    world.restart(*nodes)  # so that they have nothing in their memory
    world.settle("a restart")
    end = min(world.status(it)["retrieved"] for it in nodes)
    world.kill(*others)
    got = clients.read_all(world, nodes[0], end)
    world.expect("N58", f"of {end} slots, {nodes} alone serve", min(got, end), end)
    world.start(*others)
    world.settle(f"{others} were killed")


def locked_leavers(world):
    """Leavers are cut off through their handovers, and no member admits them as clients (N59)."""
    world.spares, world.launcher = [4, 5], ["env", "-u", "TIDELOG_IDENTITY"]
    world.found(SMALL + world.use_tls())
    start_load(world, rate=200)
    leavers = world.random.sample(NODES, 2)
    for leaver, is_killed in zip(leavers, [False, True], strict=True):
        time.sleep(3)
        handovers.new_holder(world, leaver, meanwhile=partial(_unaware, world, leaver, is_killed))
    log = clients.finish(world)
    # Each epoch has generations of its own (rule H6).
    for epoch, leaver in enumerate(leavers, 1):
        slots = {it.slot for it in log.rows if it.name.startswith(f"s{leaver}-")}
        assert any(log.headers[it]["generation"] >> 32 >= epoch for it in slots)


@contextmanager
def _unaware(world, leaver: int, is_killed: bool, _newcomer: int):
    """If it is killed, that is before it hears of the handover, and again as it hands on."""
    world.fault(f"cut {leaver} off")
    with world.cut_off(leaver):
        time.sleep(1)
        yield
        time.sleep(world.random.uniform(2, 5))
        if is_killed:
            world.restart(leaver)
    for _ in range(3 * is_killed):
        time.sleep(world.random.uniform(0.3, 2))
        world.restart(leaver, world.random.choice(world.nodes))
