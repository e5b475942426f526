"""Validators only vote, and the log is read at mirrors, which fail in every way (N40 to N45)."""

import signal
import time

from promises.harness import clients, mirroring, payers
from promises.harness.disks import fill, free
from promises.harness.mirroring import await_readiness, name_of
from promises.harness.world import AGREE, HEALS_WITHIN, MIRRORS, NODES, PORT, SMALL, SPARE_MIRROR
from promises.scenarios import faults
from promises.scenarios.chunks import start_downloading
from promises.scenarios.copies import race
from promises.scenarios.firms import Service, start_payees
from promises.scenarios.liars import read_beside_liars
from promises.wire import call

# N41 says 7 s, and this leaves two more for a busy machine.
KNOWS_OF_A_CUT_AFTER = 9


class Mirror(Service):
    """Its faults count among no f, so they come whatever else has failed."""

    def __init__(self, world, node: int):
        self.world, self.node, self.name = world, node, name_of(node)

    def _recover(self, after: str):
        await_readiness(self.world, after, self.node)

    def kill(self, _):
        _kill(self.world, self.node)
        self._recover("a kill")

    def pause(self, _):
        faults.pause(self.world, self.node)
        self._read_at_once()
        self._recover("a pause")

    def cut_off(self, _):
        with self.world.cut_off(self.node):
            time.sleep(KNOWS_OF_A_CUT_AFTER)
            status, _ = call(PORT + self.node, "/readyz")
            self.world.expect("N41", f"/readyz of {self.name}, which is cut off", status, 503)
            self._read_at_once()
        self._recover("a cut")

    def wipe(self, _):
        faults.wipe(self.world, self.node)
        self._read_at_once()
        self._recover("a wipe")

    def put_back(self, _):
        faults.put_back(self.world, self.node)
        self.world.start(self.node)
        self._read_at_once()
        self._recover("a start on a backup")

    def damage(self, _):
        self.world.kill(self.node)
        faults.flip_bits(self.world, self.node)
        self.world.start(self.node)
        self._recover("flipped bits")

    def fill(self, dice):
        fill(self.world.data(self.node))
        time.sleep(dice.uniform(3, 8))
        free(self.world.data(self.node))
        self._recover("a full disk")

    def _read_at_once(self):
        """A current read, while it is furthest behind."""
        time.sleep(0.1)
        clients.read(self.world, self.node, 0, 1, timeout=3, current=True)


def _kill(world, node):
    world.kill(node)
    time.sleep(world.random.uniform(0, 6))
    world.start(node)


FAULTS = [Mirror.kill, Mirror.pause, Mirror.cut_off, Mirror.wipe, Mirror.put_back]
FAULTS += [Mirror.damage, Mirror.fill]
VOTERS_FAULTS = [_kill, faults.kill_all, faults.pause, faults.cut_off, faults.stall]
VOTERS_FAULTS += [faults.wipe, faults.old_disk, faults.restore_by_runbook]


def mirrors(world):
    """Mirrors, validators and copies of a gateway all fail at once, each on their own schedule."""
    mirroring.found(world, SMALL)
    for it in MIRRORS:
        world.go(Mirror(world, it).upset, FAULTS, (4, 16))
    applications = payers.doubter, payers.lister
    race(world, VOTERS_FAULTS * 2, rate=2000, deadlines=1, applications=applications)
    expect_roles(world)


def expect_roles(world):
    for node in world.nodes:
        world.expect(
            "N44", f"a read at validator {node}", call(PORT + node, "/v1/log?from=0")[0], 421
        )
    for node in world.mirrors:
        status, _ = call(PORT + node, "/v1/transactions", b"to a mirror")
        world.expect("N44", f"a submission at mirror {node}", status, 421)


def _start_load(world):
    world.gateway("g")
    world.go(payers.payer, "g", "p")
    world.go(payers.bulk, "g", "b", 2000, each=20)
    for node in NODES:
        world.go(clients.submitter, node, "h")


def _pay(world, promise: str, gateway: str, name: str) -> dict:
    outcome, answer = payers.pay_up(world, gateway, name, under=promise)
    assert world.expect(promise, f"the payment {name} at {gateway}", outcome, "saved")
    return answer


def expect_read(world, promise: str, when: str, start: int, topic: str | None, *flags):
    done = read_beside_liars(world, world.cluster, start, topic, True, *flags)
    what = f"{when}, a read of the topic {topic} ({done.stderr[-300:]!r}) exits with"
    world.expect(promise, what, done.returncode, 0)


def await_read(world, promise: str, cluster_file, slot: int, *flags):
    """A current read of the topic `a`. That may be refused for a while, so it is run until it passes."""

    def passes():
        return read_beside_liars(world, cluster_file, slot, "a", True, *flags).returncode == 0

    world.wait(promise, f"a read from slot {slot} with the flags {flags}", passes, HEALS_WITHIN)


def dead_mirrors(world):
    """The mirrors die one by one. Then every disk of the cluster is replaced, and theirs last."""
    mirroring.found(world, SMALL)
    _start_load(world)
    world.gateway("standby", account=0, node=1)
    start_payees(world, ["g", "standby"])
    time.sleep(5)
    clients.submit(world, 0, "wants-a-checkpoint", 100, compact=True)
    saved, order = [_pay(world, "N42", "g", "first")], world.random.sample(MIRRORS, len(MIRRORS))

    for count, mirror in enumerate(order, 1):
        world.fault(f"kill {mirror}")
        world.kill(mirror)
        saved.append(_pay(world, "N42", "g", f"with-{count}-dead"))
        _expect_reads_without(world, order[:count], saved[-1]["slot"])
    saved.append(_pay(world, "N42", "standby", "at-the-standby"))

    for node in [] if world.calm else world.random.sample(NODES, len(NODES)):
        world.fault(f"wipe {node}")
        faults.wipe(world, node)
        assert world.settle("a wipe with no mirror", "N42 G10")
    # So that each receipt needs the chunks which the new disks were given.
    world.kill(dead := world.random.choice(NODES))
    for node in set(NODES) - {dead}:
        for it in saved:
            is_given = bool(clients.try_receipt(world, node, it["slot"], it["index"]))
            world.expect("N42", f"{node} gives a receipt in slot {it['slot']}", is_given, True)
    world.gateway("new", account=0)
    for name in "first", "at-the-standby", "at-an-empty-folder":
        _pay(world, "N42", "new", name)
    world.start(dead, *MIRRORS)

    for it in MIRRORS:
        faults.wipe(world, it)
    await_readiness(world, "every disk was replaced", *MIRRORS)
    log = clients.finish(world)
    is_saved = any(it.name == "wants-a-checkpoint" for it in log.rows)
    world.expect("N44", "what wanted a compact receipt is in the log", is_saved, False)


def _expect_reads_without(world, dead: list[int], slot: int):
    when, alive = f"with the mirrors {dead} dead", len(MIRRORS) - len(dead)
    if alive:
        expect_read(world, "N43", when, slot, None)
    if alive >= AGREE:
        return expect_read(world, "N43", when, slot, "a")
    done = read_beside_liars(world, world.cluster, slot, "a", True)
    got = [done.returncode, bool(done.stdout), all(name_of(it) in done.stderr for it in dead)]
    what = f"{when}, a payee ({done.stderr[-400:]!r}) exits with, prints anything, and names them"
    world.expect("N43", what, got, [0, True, True] if alive else [1, False, True])


def new_mirrors(world):
    """A cluster under load gets mirrors and `agree`. Then one that starts late replaces another."""
    world.found(SMALL)
    world.gateway("g")
    world.go(payers.payer, "g", "p")
    world.go(payers.bulk, "g", "b", 2000, each=20)
    time.sleep(5)
    for it in MIRRORS:
        _add(world, it)
    mirroring.set_mirrors(world, "--agree", AGREE)
    world.gateway("payee")
    start_payees(world, ["payee"])
    for node in NODES:
        world.restart(node)
        world.settle("a restart with `agree`", "N45")
    _pay(world, "N45", "g", "with-agree")

    gone, late = world.random.choice(MIRRORS), world.status(0)["ordered"]
    world.mirrors.remove(gone)
    _add(world, SPARE_MIRROR, "--remove", name_of(gone), flags=["--from", late])
    status, _ = call(PORT + SPARE_MIRROR, "/v1/log?from=0")
    world.expect("N45", "a read before a late mirror's first slot", status, 421)
    world.wait("N45", "a removed mirror to be cut off", lambda: not mirroring.is_ready(gone), 30)
    world.kill(gone)
    expect_read(world, "N45", "before its first slot", 0, "a", "--mirror", name_of(SPARE_MIRROR))
    with world.paused(world.mirrors[0]):
        slot = _pay(world, "N45", "g", "for-the-new-mirror")["slot"]
        expect_read(world, "N45", "when the new mirror must attest", slot, "a")
    world.join()
    # So the mirrors are held against a log that a validator has rebuilt.
    start_downloading(world, 0)
    clients.finish(world)


def _add(world, mirror: int, *changes, flags=()):
    running = [*NODES, *(it for it in MIRRORS if it in world.processes)]
    mirroring.set_mirrors(world, *changes, "--add", mirroring.enrol(world, mirror))
    for it in running:
        world.processes[it].send_signal(signal.SIGHUP)
    world.start(mirror, flags=flags)
    assert await_readiness(world, "a reload", mirror, promises="N45")
