"""The faults of the ordeals, for any number of validators. No more than f ever count as faulty."""

import re
import resource
import shutil
import signal
import socket
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from promises.harness import clients, payers
from promises.harness.credentials import bearer, listed_client
from promises.harness.disks import empty, fill, free
from promises.harness.processes import until
from promises.harness.world import HEALS_WITHIN, PEER_PORT, PORT
from promises.scenarios.faults import flip_bits
from promises.wire import CERTIFICATES, call, connect, get

# How long the log may take to go on, or a validator to do what it must.
WITHIN = HEALS_WITHIN
# The gateway that may not fail over.
PINNED = "g3"


# What must happen after a fault.


def some(world, count: int) -> list[int]:
    return world.random.sample(world.honest, count)


def goes_on(world, without=(), seconds=4):
    """Lets some time pass, and then each honest validator but those must save something new."""
    time.sleep(seconds)
    for node in set(world.honest) - set(without):
        is_saved = bool(clients.insist(world, node, f"on-{world.now()}", 100, patience=WITHIN))
        world.expect("G10", f"validator {node} saves without {list(without)}", is_saved, True)


def gateways_go_on(world):
    """Each that may fail over must save a payment and show it to a payee, despite its own faults."""

    def goes_on(world, _, name):
        answer, end = {}, world.now() + WITHIN
        while not answer and world.now() < end:
            options = {"patience": end - world.now(), "may_fail": True}
            _, answer = payers.pay_up(world, name, f"probe-{name}-{world.now()}", **options)

        def shows_it():
            page = clients.read(world, name, answer["slot"], timeout=5, topic="a")
            return page and page["next"] > answer["slot"]

        if world.expect("N23", f"{name} saves a payment", bool(answer), True):
            world.wait("N23", f"{name} to show its payment to a payee", shows_it, WITHIN)

    for it in [world.go(goes_on, name) for name in world.ports if name != PINNED]:
        it.join()


def _await(world, promises, nodes, fact, words):
    """Until that fact of each one's status has these words."""

    def has_words(node):
        return words in world.status(node).get(fact, "")

    for node in nodes:
        world.wait(promises, f"{words!r} from validator {node}", partial(has_words, node), WITHIN)


# What is done to the disk of a validator that is stopped.


def empty_disk(world, node):
    empty(world.data(node))
    world.flipped.discard(node)


def back_up(world, nodes):
    with world.paused(*nodes):
        time.sleep(0.2)
        for node in nodes:
            world.back_up(node)
    goes_on(world, seconds=3)
    return nodes


def pass_off_backup(world, node):
    """It is called a folder that was only moved, so that only peers can expose it."""
    world.put_back(node)
    world.command("node", "--config", world.config(node), "--moved")


def _restore_by_runbook(world, node):
    world.put_back(node)
    (world.data(node) / "safety/journal").unlink()


def _lose(pattern, world, node):
    path = world.random.choice(sorted(world.data(node).glob(pattern)))
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def _restart_after(world, how, nodes, others=()):
    world.kill(*nodes, *others)
    for node in nodes:
        world.spoil(node)
        how(world, node)
    world.start(*nodes, *others)


def spoil(world, nodes, how):
    """A recovery must survive crashes of its own: one early, and one once it votes."""
    _restart_after(world, how, nodes)
    time.sleep(world.random.uniform(0, 0.2))
    world.restart(*nodes)
    _await(world, "G10", nodes[:1], "state", "voting")
    world.restart(*nodes)


def in_turn(world, nodes, how, away=()):
    for node in nodes:
        _restart_after(world, how, [node])
        world.settle(f"the new disk of {node}", "G10 N5", but=away)
        goes_on(world, away, seconds=1)


# The faults.


def kill(world):
    world.kill(*(nodes := some(world, world.f)))
    goes_on(world, nodes)
    gateways_go_on(world)
    world.start(*nodes)


def kill_all(world):
    for _ in range(3):
        world.restart(*world.nodes)
        time.sleep(world.random.uniform(0.1, 3))


def kill_often(world):
    for _ in range(25):
        world.restart(*some(world, world.random.randint(1, world.f + 1)))
        time.sleep(world.random.uniform(0, 0.8))


def pause(world):
    with world.paused(*(nodes := some(world, world.f))):
        goes_on(world, nodes, seconds=12)
        gateways_go_on(world)


def cut_off(world):
    with world.cut_off(*(nodes := some(world, world.f))):
        goes_on(world, nodes, seconds=12)
        gateways_go_on(world)


def cut_off_home(world):
    """A gateway's validator still answers it, but has nothing new to say."""
    with world.cut_off(world.random.choice([0, world.nodes[-1]])):
        time.sleep(2)
        gateways_go_on(world)


def split(world):
    """Neither side has a quorum."""
    with world.cut_off(*some(world, len(world.nodes) // 2)):
        time.sleep(6)


def lag(world):
    """One link is slower than the log, and stays so while its validator loses its disk."""
    with world.throttled(*(nodes := some(world, 1)), mbps=2 * len(world.nodes)):
        goes_on(world, nodes, seconds=10)
        spoil(world, nodes, empty_disk)
        goes_on(world, nodes, seconds=5)


def storm(world):
    """Kills, pauses and cuts of any validators overlap, while one at a time loses its disk."""
    dice = world.random
    for how in empty_disk, pass_off_backup, empty_disk:
        victims = back_up(world, some(world, 1))
        for step in range(6):
            with (
                world.cut_off(*some(world, dice.randint(0, world.f + 1))),
                world.paused(*some(world, dice.randint(0, world.f))),
            ):
                time.sleep(dice.uniform(0, 3))
                if step == 2:
                    _restart_after(world, how, victims)
                world.restart(*some(world, dice.randint(0, 2)))
            time.sleep(dice.uniform(0, 1))
        world.settle("a storm")


def one_reader(world):
    """All others only vote, and the one that downloads must still prove all that it serves."""
    reader, *others = some(world, len(world.nodes))

    def restart_others(vote_only):
        for node in others:
            world.configure(node, vote_only)
        world.restart(*others)

    def refuses_reads(node):
        return call(PORT + node, "/v1/log", None, world.auth(node))[0] == 421

    def proves(slot, index):
        page = clients.read_batches(world, reader, slot, 1)
        receipt = get(PORT + reader, f"/v1/receipts/{slot}/{index}", headers=world.auth(reader))
        if receipt:
            world.note("receipt", receipt=receipt, slot=slot, index=index)
        words = "read", "--cluster", world.cluster, "--via", reader, "--from", slot, "--limit", 1
        is_served = page and page["next"] > slot and receipt and clients.verify(world, receipt)
        return is_served and world.command(*words).returncode == 0

    restart_others(vote_only=True)
    for node in others:
        world.wait("N6", f"{node} to refuse reads", partial(refuses_reads, node), WITHIN)
    for _ in range(10):
        name, writer = f"alone-{world.now()}", world.random.choice(others)
        if saved := clients.insist(world, writer, name, 100, patience=WITHIN):
            is_proven = partial(proves, saved["slot"], saved["index"])
            world.wait("N6", f"{reader} to prove a slot with no other reader", is_proven, WITHIN)
        time.sleep(1)
    restart_others(vote_only=False)


def fill_disks(world):
    """First f disks, and then all."""
    for node in (nodes := some(world, world.f)):
        fill(world.data(node))
    _await(world, "N3", nodes, "state", "halted")
    goes_on(world, nodes)
    for node in set(world.nodes) - set(nodes):
        fill(world.data(node))
    time.sleep(6)
    for node in world.nodes:
        free(world.data(node))


def no_descriptors(world):
    """All at once can open no file, then only now and then, and then none as they start."""
    dice = world.random

    def ration(node, spare):
        """Lets it open about so many more files, or with None all that it likes."""
        pid = world.processes[node].pid
        with suppress(ProcessLookupError, FileNotFoundError):
            _, most = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            used = len(list(Path(f"/proc/{pid}/fd").iterdir()))
            limit = most if spare is None else used + spare if spare else 0
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, most))

    def listens(node):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", PORT + node)) == 0

    def says_so(connection):
        connection.request("GET", "/v1/status", headers=world.auth(connection.port - PORT))
        return b"Too many open files" in connection.getresponse().read()

    # They can take no new connection below.
    connections = [connect(PORT + node, 20) for node in world.nodes]
    for it in connections:
        says_so(it)
    for node in world.nodes:
        ration(node, 0)

    def all_say_so():
        connections[:] = [it for it in connections if not says_so(it)]
        return not connections

    world.wait("N4", "all to say that reads fail", all_say_so, WITHIN)
    time.sleep(3)
    for _ in range(100):
        ration(dice.choice(world.nodes), dice.choice([0, 1, 2, None]))
        time.sleep(0.05)
    for _ in range(5):
        world.kill(*world.nodes)
        for node in world.nodes:
            world.start(node)
            # Its port listens just before it opens its stores.
            until(partial(listens, node), WITHIN, 0)
            time.sleep(dice.expovariate(1 / 0.01))
            ration(node, 0)
        time.sleep(1)
        for node in world.nodes:
            ration(node, None)
        goes_on(world, seconds=0)


def unreadable_files(world):
    """All start with a file that cannot be read: the journal, and then one of each other kind."""
    for kind in "safety/journal", "own/0*", "chunks/0*", "blocks/*", "log/*", "*/manifest":
        world.kill(*world.nodes)
        files = {it: world.random.choice(_newest_files(world.data(it), kind)) for it in world.nodes}
        for node, path in files.items():
            path.rename(world.data(node) / "aside")
            path.symlink_to(path.name)  # ELOOP, even for root
        world.start(*world.nodes)
        if kind == "safety/journal":
            _await(world, "N4", world.nodes, "detail", kind)
        time.sleep(2)
        for node, path in files.items():
            aside = world.data(node) / "aside"
            # If the validator has deleted or replaced the file, that stands.
            aside.rename(path) if path.is_symlink() else aside.unlink()
        goes_on(world, seconds=0)


def _newest_files(data, pattern: str) -> list:
    """The last four that match, and the last one in each folder that does."""
    found = sorted(data.glob(pattern))
    inside = [file for it in found if it.is_dir() for file in sorted(it.iterdir())[-1:]]
    return [it for it in found if it.is_file()][-4:] + inside


def reload(world):
    """SIGHUP at all, with a client who comes and goes, other addresses, and a broken file."""
    usual = {node: world.config(node).read_text() for node in world.nodes}

    def count(node, outcome):
        return world.status(node).get("reloads", {}).get(outcome, -1)

    def hang_up(outcome, edit):
        for node in world.nodes:
            until(lambda: count(node, outcome) >= 0, WITHIN)
            before = count(node, outcome)
            world.config(node).write_text(edit(usual[node]))
            world.processes[node].send_signal(signal.SIGHUP)
            world.wait("N12", f"a reload {outcome}", lambda: count(node, outcome) > before, WITHIN)

    def guests_get(status):
        def all_do():
            ports = [PORT + node for node in world.nodes]
            return all(call(it, "/v1/status", None, bearer("guest"))[0] == status for it in ports)

        world.wait("N12", f"a guest to get {status}", all_do, WITHIN)

    def move(config):
        return re.sub(r"10\.9\.\d+\.\d+", "127.0.0.1", config) + listed_client("guest")

    for _ in range(3):
        hang_up("applied", move)
        hang_up("refused", lambda config: config + "no such key = 1")
        guests_get(200)
        hang_up("applied", lambda config: config)
        guests_get(401)
        goes_on(world, seconds=0)
    for _ in range(100):
        for node in world.nodes:
            world.processes[node].send_signal(signal.SIGHUP)
        time.sleep(0.02)


def hog(world):
    """Hogs beset all, of which half may open only 1,024 files, and other faults go on."""
    world.launcher = ["prlimit", "--nofile=1024"]
    world.restart(*world.nodes[::2])
    world.settle("a restart with few descriptors")
    for node in world.nodes:
        target = PORT + node, PEER_PORT + node, CERTIFICATES[PORT + node]
        world.spawn(f"hog-{node}", sys.executable, "-m", "promises.harness.hog", *target)
    for fault in lambda _: time.sleep(10), kill, reload, wipe:
        fault(world)
        world.settle("a fault beside hogs", "G10 N16")
        goes_on(world, seconds=1)
        for node in world.nodes:
            world.expect("N16", "/livez beside hogs", call(PORT + node, "/livez")[0], 200)
    hogs = [f"hog-{node}" for node in world.nodes]
    assert not any(world.processes[it].poll() for it in hogs), "a hog has failed"
    world.kill(*hogs)
    world.launcher = []


def replace_in_turn(world):
    """An owner is cut off with a certificate, and all other disks are replaced in turn."""
    owner, *others = some(world, len(world.nodes))
    if world.f > 1:
        with _stranded(world, owner):
            return in_turn(world, others, empty_disk, away=[owner])
    # A recovery needs all three others, so here the owner must come back after each disk.
    for node in others:
        with _stranded(world, owner):
            _restart_after(world, empty_disk, [node])
            time.sleep(2)
        world.settle(f"the new disk of {node}", "G10 N5")


def _stranded(world, owner: int) -> ExitStack:
    """Cuts it off when the votes for its newest batches have reached its machine, and before it has
    read them. So it makes certificates that nobody else sees."""
    cut = ExitStack()
    with world.paused(*set(world.nodes) - {owner}):
        time.sleep(0.3)
        world.processes[owner].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    cut.enter_context(world.cut_off(owner))
    world.processes[owner].send_signal(signal.SIGCONT)
    return cut


def restore_in_turn(world):
    """Each validator goes back to a backup of one and the same moment, by the runbook."""
    in_turn(world, back_up(world, some(world, len(world.nodes))), _restore_by_runbook)


def wipe(world):
    spoil(world, some(world, world.f), empty_disk)


def corrupt(world):
    spoil(world, some(world, world.f), flip_bits)


def roll_back(world):
    spoil(world, back_up(world, some(world, world.f)), pass_off_backup)


def lose_files(world):
    """One part of a disk is gone, as after an operator has given up what could not be read."""
    for pattern in "log", "log/0*", "blocks", "blocks/0*", "chunks", "own":
        with world.throttled(*(nodes := some(world, 1)), mbps=4 * len(world.nodes)):
            spoil(world, nodes, partial(_lose, pattern))
            time.sleep(1)
        world.settle(f"the loss of {pattern}")


def blackout(world):
    """All stop at once, and f come back with spoilt disks."""
    how = world.random.choice([empty_disk, flip_bits, pass_off_backup])
    nodes = back_up(world, some(world, world.f))
    _restart_after(world, how, nodes, others=set(world.nodes) - set(nodes))


ALL = [kill, kill_all, kill_often, pause, cut_off, cut_off_home, split, lag, storm, one_reader]
ALL += [fill_disks, no_descriptors, unreadable_files, reload, hog, replace_in_turn]
ALL += [restore_in_turn, wipe, corrupt, roll_back, lose_files, blackout]
