"""Something happens to the whole cluster amid traffic: a pause, a stall, or a new date."""

import signal
import time

from promises.harness import clients, payers, periods
from promises.harness.clocks import HOUR, YEAR, give_clocks, set_clock
from promises.harness.disks import fill, free
from promises.harness.world import NODES, SMALL
from promises.scenarios.firms import start_applications

# The second may not fail over, and has a deadline, so that some of its payments are cancelled.
GATEWAYS = {"g0": [], "g1": ["--deadline", "3s", "--via"]}
PAYMENTS_PER_S = 1000
STEPS = [-2, 2, -HOUR, 25 * HOUR, -25 * HOUR, 10 * YEAR, -30 * YEAR]


def pause_all(world):
    """All validators stand still, with or without the gateways, and wake one by one."""
    world.found(SMALL)
    _start_gateways(world)
    _start_clients(world)
    # On either side of the timeouts for silence, for a link, and for a resending.
    for seconds in world.random.sample([1, 3, 8, 16, 35], 5):
        time.sleep(4)
        if world.calm:
            continue
        names = [*NODES, *[it for it in GATEWAYS if world.random.random() < 0.5]]
        world.fault(f"pause {names} for {seconds} s")
        for name in names:
            world.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for name in world.random.sample(names, len(names)):
            world.processes[name].send_signal(signal.SIGCONT)
            time.sleep(world.random.choice([0, 0, 1.5]))
        if not world.settle(f"a pause of all for {seconds} s"):
            break
    clients.finish(world)


def stalls(world):
    """The log stalls again and again, and each time it goes on without the gateway's validator."""
    world.found(SMALL, vote_only=[3])
    _start_gateways(world)
    _start_clients(world, readers=range(3))
    for seconds in world.random.sample([2, 6, 12, 20, 35], 5):
        time.sleep(3)
        if world.calm:
            continue
        lost, how = world.random.sample([1, 2, 3], 2), world.random.choice(["dead", "full"])
        world.fault(f"{lost} are {how} for {seconds} s, and then 0 is dead")
        for node in lost:
            world.kill(node) if how == "dead" else fill(world.data(node))
        time.sleep(seconds)
        world.kill(0)
        for node in lost:
            world.start(node) if how == "dead" else free(world.data(node))
        outcome, _ = payers.pay_up(world, "g0", f"after-{seconds}", may_fail=True)
        world.expect("N23 P2", "a payment after a stall, with its home dead", outcome, "saved")
        world.start(0)
        if not world.settle(f"a stall of {seconds} s", "G10 N9"):
            break
    clients.finish(world)


def clock_steps(world):
    """The date of each process jumps about while it runs, and some restart with a wrong one."""
    give_clocks(world, names := [*NODES, *GATEWAYS])
    world.note("most clocks are ahead")
    world.found(SMALL)
    _start_gateways(world)
    _start_clients(world)
    for _ in range(14):
        time.sleep(4)
        if world.calm:
            continue
        steps = {name: world.random.choice(STEPS) for name in names}
        victim = world.random.choice(names)
        world.fault(f"set the clocks to {steps}, and then restart {victim}")
        for name, seconds in steps.items():
            set_clock(world, name, seconds)
        time.sleep(2)
        world.kill(victim)
        if victim in NODES:
            world.start(victim)
        else:
            _start_gateways(world)
        if not world.settle("steps of the clocks", "G10 N2"):
            break
        # The log may pause until then, but it must need no operator.
        for name in names:
            set_clock(world, name, 0)
        periods.await_the_present(world, victim if victim in NODES else 0, "the clocks are right")
    clients.finish(world)


def _start_gateways(world):
    for home, (name, flags) in enumerate(GATEWAYS.items()):
        if name not in world.processes:
            refusal = world.gateway(name, *flags, node=home)
            world.expect("N24", f"a start of {name}", refusal, None)


def _start_clients(world, readers=NODES):
    start_applications(world, list(GATEWAYS), PAYMENTS_PER_S, each=20, forges_at=readers)
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.streamer, node, f"s{node}")
    for node in readers:
        world.go(clients.reader, [node])
