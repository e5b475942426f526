"""What firms run beside their validators, with its applications and its own faults."""

import signal
import time

from promises.harness import clients, payers
from promises.harness.disks import copy, empty, fill, free, kept_full, mount
from promises.harness.forger import forger
from promises.harness.processes import until


class Service:
    """A process with a `name`, whose methods are its faults."""

    def upset(self, world, dice, faults, gap=(1, 15)):
        """A client's work: has each of `faults` in turn, until the load ends."""
        faults = dice.sample(faults, len(faults))
        while not world.stopping.wait(dice.uniform(*gap)):
            if not world.calm:
                world.fault(f"{faults[0].__name__} {self.name}")
                faults[0](self, dice)
                faults.append(faults.pop(0))


class Gateway(Service):
    """One on a disk and a link of its own. Each start is at the next of its `homes`."""

    def __init__(self, world, name, *flags, homes, has_relay=False, **options):
        self.world, self.name, self.flags, self.homes = world, name, flags, list(homes)
        self.disk, self.backup = world.root / name, world.root / f"{name}-backup"
        self.options, self.starts = options, 0
        if has_relay:
            options["cluster"] = world.give_relay(name)
        mount(self.disk)
        self.start()

    def start(self, waits=True):
        options = self.options | {"node": self.homes[self.starts % len(self.homes)]}
        self.starts += 1
        if not waits:
            return self.world.launch_gateway(self.name, *self.flags, **options)
        refusal = self.world.gateway(self.name, *self.flags, **options)
        self.world.expect("N24", f"a start of {self.name}", refusal, None)

    def kill(self, dice, how=signal.SIGKILL):
        self.world.kill(self.name, how=how)
        self.world.stopping.wait(dice.choice([0, 0, 2, 12]))
        self.start()

    def stop(self, dice):
        self.kill(dice, signal.SIGTERM)

    def kill_often(self, dice):
        """Some of these hit it as it starts."""
        for _ in range(6):
            self.world.kill(self.name)
            self.start(waits=False)
            time.sleep(dice.expovariate(1 / 0.2))

    def pause(self, dice):
        """It comes back with all its memory, whatever its copies have paid meanwhile."""
        with self.world.paused(self.name):
            time.sleep(dice.uniform(1, 12))

    def cut_off(self, dice):
        """It goes on taking keys, and all that it signs reaches the validators late."""
        with self.world.paused(f"relay-{self.name}"):
            time.sleep(dice.uniform(1, 12))

    def wipe(self, _):
        self.world.kill(self.name)
        self.world.spoil_folder(self.name)
        empty(self.disk)
        self.start()

    def put_back(self, dice):
        with self.world.paused(self.name):
            time.sleep(0.2)
            copy(self.disk, self.backup)
        time.sleep(dice.uniform(1, 5))
        self.world.kill(self.name)
        self.world.spoil_folder(self.name)
        copy(self.backup, self.disk)
        self.start()

    def fill(self, dice):
        world, name = self.world, self.name

        def is_stopped():
            return world.metric(name, "halted") or world.metric(name, "full")

        fill(self.disk)
        if until(is_stopped, 8) is not None:
            # It may make room by dropping batches, so another file keeps the disk full.
            with kept_full(self.disk):
                keys = [f"full-{name}-{dice.getrandbits(32)}" for _ in range(2)]
                got = [payers.pay(world, name, key, size=200_000, timeout=5)[0] for key in keys]
            world.expect("N30", f"a payment is saved on a full disk ({got})", "saved" in got, False)
        if is_killed := dice.random() < 0.5:
            world.kill(name)
        free(self.disk)
        if is_killed:
            self.start()
        world.wait("N30", "the gateway to go on once it has room", lambda: is_stopped() == 0, 30)


# These leave the folder as it was, and so cost a pending key nothing.
FAULTS = [Gateway.kill, Gateway.stop, Gateway.kill_often, Gateway.pause, Gateway.fill]


def start_applications(world, names: list[str], rate: int, each: int, forges_at=None):
    """Payers and payees at each of these gateways, which have an account each, and a forger."""
    for name in names:
        for prefix in "p", "r":
            world.go(payers.payer, name, prefix)
        world.go(payers.quitter, name, f"q{name}")
        world.go(payers.bulk, name, f"b{name}", rate, each=each)
        world.go(payers.hurrier, [name], f"hurried-{name}")
        world.go(payers.canceller, [name], f"cancelled-{name}")
    start_payees(world, names, forges_at)


def start_payees(world, names: list[str], forges_at=None):
    world.go(clients.reader, names, ["a", "b", None])
    for topic in "a", None:
        world.go(clients.follower, names, topic)
    world.go(forger, forges_at or world.nodes)
