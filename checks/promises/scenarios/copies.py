"""Several gateways have one account: copies, backups, standbys, and a thief's."""

import threading
import time

from promises.harness import clients, payers
from promises.harness.clocks import present
from promises.harness.disks import empty
from promises.harness.world import NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.chunks import start_downloading
from promises.scenarios.firms import Gateway, start_payees
from promises.wire import call

COPIES = ["g0", "g1", "g2"]
FAULTS = [Gateway.kill, Gateway.kill_often, Gateway.pause, Gateway.cut_off]
FAULTS += [Gateway.wipe, Gateway.put_back]
VALIDATORS_FAULTS = [faults.kill_one, faults.kill_all, faults.pause, faults.cut_off]
VALIDATORS_FAULTS += [faults.wipe, faults.stall]
WITH_DEADLINES = [payers.hurrier, payers.canceller]
# The limits of P7 and P5, in seconds.
STANDBY_PAYS_WITHIN, ENDS_WITHIN = 3, 7


def copies(world):
    """Applications retry at any of three copies, while those and the validators fail (N35)."""
    world.found(SMALL)
    race(world, VALIDATORS_FAULTS * 2, rate=2000, applications=WITH_DEADLINES)


def deadlines(world):
    """The same, and two copies cancel what has waited for a second. The third would pay it (P5)."""
    world.found(SMALL)
    race(world, VALIDATORS_FAULTS * 2, rate=2000, deadlines=2, applications=WITH_DEADLINES)


def short(world):
    """A minute of that and one change of keys, for continuous integration."""
    plan = [faults.kill_one, faults.cut_off, faults.wipe, faults.stall, handovers.new_keys]
    world.found(SMALL)
    race(world, plan, rate=200, deadlines=1, applications=WITH_DEADLINES)


def race(world, plan, rate: int, deadlines=0, applications=()):
    """`plan` has the validators' faults. `applications` use the copies beside the usual ones."""
    for at, name in enumerate(COPIES):
        flags = ["--deadline", "1s"] * (at >= len(COPIES) - deadlines)
        homes = [(at + it) % 4 for it in NODES]
        gateway = Gateway(world, name, *flags, account=0, homes=homes, has_relay=True)
        world.go(gateway.upset, FAULTS, (1, 6))
    # Another payer has the same keys as the first two of these.
    world.gateway("other", "--deadline", "1s", node=3)
    for prefix in "prs":
        world.go(payers.roamer, COPIES, prefix)
    for prefix in "pr":
        world.go(payers.payer, "other", prefix)
    world.go(payers.racer, COPIES, "race")
    world.go(payers.bulk, COPIES, "b", rate, each=20)
    start_payees(world, [*COPIES, "other"])
    world.go(clients.commands_reader)
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.streamer, node, f"s{node}")
        world.go(clients.reader, world.mirrors or [node])
    for it in applications:
        world.go(it, COPIES, it.__name__)

    time.sleep(3)
    faults.in_turn(world, world.random.sample(plan, len(plan)))
    world.join()
    # Each copy, and one that has never run, must now give every answer that any of them gave.
    world.gateway("new", account=0)
    for name in *COPIES, "new":
        for number in range(5):
            payers.pay_up(world, name, f"p-{number}", under="N35")
    for name in "new", "g0":
        outcome, answer = payers.pay_up(world, name, f"last-at-{name}", under="N35")
        if world.expect("N35", f"a last payment at {name}", outcome, "saved"):
            _read_in_every_way(world, name, answer)
    _end_keys_in_every_way(world, "new")
    clients.finish(world)


def _end_keys_in_every_way(world, gateway):
    """At a gateway that has no deadline of its own, each of these has one right outcome."""
    for name, ms, wanted in ("in-time", 600_000, "saved"), ("too-late", -5000, "cancelled"):
        outcome, _ = payers.pay_up(world, gateway, name, under="P9", not_after=present() + ms)
        world.expect("P9", f"the payment {name}", outcome, wanted)

    def is_cancelled():
        return payers.cancel(world, gateway, "called-off") == "cancelled"

    world.wait("P10", "an unknown key to be cancelled", is_cancelled, 60)
    world.expect("P10", "DELETE of a saved key", payers.cancel(world, gateway, "in-time"), "saved")


def _read_in_every_way(world, gateway, answer):
    """So the record has one of each kind of read for the forgeries, however busy the machine is."""
    slot, server = answer["slot"], world.servers[0]
    world.note("receipt", receipt=answer["receipt"], account=0, **clients.position(answer))
    reads = {
        "G4": lambda: (
            clients.read(world, server, slot, current=True) and clients.read(world, server, slot)
        ),
        "P4": lambda: clients.read(world, gateway, slot, current=True),
        "G14": lambda: clients.read_by_command(world, slot, "a", timeout=60),
    }
    for promise, read in reads.items():
        world.wait(promise, "a current read once the faults are over", read, 60)


def standby(world):
    """The writer dies under load, and a copy that has only been reading must pay at once (P7)."""
    world.found()
    pair = [Gateway(world, name, account=0, homes=NODES) for name in COPIES[:2]]
    world.go(clients.submitter, 3, "h", lane="control")
    for turn in range(8):
        writer, waiting, abandon = pair[turn % 2], pair[1 - turn % 2], threading.Event()
        payers.pay_up(world, writer.name, f"first-{turn}")
        load = world.go(payers.bulk, writer.name, f"b{turn}", 2000, each=20, abandon=abandon)
        _await_readiness(world, waiting.name)
        time.sleep(world.random.uniform(2, 4))
        world.fault(f"kill {writer.name}")
        world.kill(writer.name)
        abandon.set()
        payers.pay_up(world, waiting.name, f"at-once-{turn}", lane="a payment at a standby")
        payers.pay_up(world, waiting.name, f"first-{turn}", under="N35")
        load.join()
        # With its pending keys it would take over again, and be no standby.
        world.spoil_folder(writer.name)
        empty(writer.disk)
        writer.start()
    facts = {"lane": "a payment at a standby", "control": "control"}
    world.note("compare", promises="P7", limit=STANDBY_PAYS_WITHIN, **facts)
    clients.finish(world)


def _await_readiness(world, name):
    def is_ready():
        return call(world.ports[name], "/readyz")[0] == 200

    world.wait("N35", f"{name} to have read its account's chain", is_ready, 60)


def stolen_key(world):
    """A thief pays with the firm's key, until the firm starts a gateway with a spare (P6)."""
    world.found(SMALL)
    owner = Gateway(world, "owner", account=0, homes=NODES)
    thieves = [
        Gateway(world, name, account=0, homes=[at + 1], has_relay=True)
        for at, name in enumerate(["thief", "sleeper"])
    ]
    for node in NODES:
        world.go(clients.submitter, node, "h")
    start_payees(world, ["owner"])
    before = [f"before-{it}" for it in range(10)]
    for name in before:
        payers.pay_up(world, "owner", name)
    abandon = threading.Event()
    world.go(payers.bulk, "thief", "stolen", 500, each=20, abandon=abandon)
    assert payers.pay_up(world, "thief", "theft")[0] == "saved"
    assert payers.pay_up(world, "sleeper", "another-theft")[0] == "saved"

    # What this one signs while it writes the chain is held back until after the spare has paid.
    with world.paused("relay-sleeper"):
        payers.pay(world, "sleeper", "held-back", timeout=0.3)
        others = world.go(faults.bystanders, None)
        time.sleep(world.random.uniform(0, 5))
        world.fault("start the spare")
        world.kill("owner")
        owner.options["key"] = "spare-1"
        owner.start()
        outcome, answer = payers.pay_up(world, "owner", "by-the-spare", under="P6")
    if world.expect("P6", "a payment with the spare", outcome, "saved"):
        world.note("spare", account=0, number=1, slot=answer["slot"])
    world.go(payers.payer, "owner", "p")
    world.go(payers.bulk, "owner", "b", 500, each=20)
    others.join()

    for turn, fault in enumerate([Gateway.cut_off, Gateway.kill, Gateway.wipe, Gateway.put_back]):
        thief, others = thieves[turn % 2], world.go(faults.bystanders, None)
        world.fault(f"{fault.__name__} {thief.name}")
        fault(thief, world.random)
        options = {"patience": 8, "may_fail": True, "timeout": 4, "under": "P6"}
        outcome, _ = payers.pay_up(world, thief.name, f"too-late-{turn}", **options)
        world.expect("P6", f"the key that was cut off, at {thief.name}", outcome, "refused", None)
        others.join()
    world.settle("the bystanders' faults")
    abandon.set()
    world.gateway("new", account=0, key="spare-1")
    for name in *before, "theft", "held-back":
        outcome, _ = payers.pay_up(world, ["new", "owner"], name, under="P6")
        world.expect("P6", f"the key {name} with the spare", outcome, "saved")
    clients.finish(world)


def deadline_in_a_stall(world):
    """Keys outlast their deadline while there is no quorum, and must end soon afterwards (P5)."""
    world.found()
    world.gateway("g", "--deadline", "1s")
    world.go(clients.submitter, 0, "h", lane="control")
    outcomes = set()
    for turn in range(5):
        payers.pay_up(world, "g", f"before-{turn}")
        names = [f"late-{turn}-{it}" for it in range(50)]
        # The control is spared the stall, which the payments' time leaves out too.
        world.join()
        with world.paused(*world.random.sample([1, 2, 3], 2)):
            for name in names:
                payers.pay(world, "g", name, timeout=0.03)
            time.sleep(world.random.uniform(1, 4))
        world.go(clients.submitter, 0, f"h{turn}-", lane="control")
        outcomes.add(payers.pay_up(world, "g", names[-1], lane="a late payment")[0])
        outcomes |= {payers.pay_up(world, "g", name)[0] for name in names}
    world.expect("P5", f"a late payment is cancelled ({outcomes})", "cancelled" in outcomes, True)
    world.note(
        "compare", promises="P5", lane="a late payment", control="control", limit=ENDS_WITHIN
    )
    clients.finish(world)


def no_downloads(world):
    """No validator downloads the log. A gateway pays all the same, through restarts and moves (P2)."""
    world.found("[limits]\nwhole_log_mb = 1024\n", vote_only=NODES)
    gateway = Gateway(world, "g", homes=NODES, has_relay=True)
    world.go(payers.payer, "g", "p")
    world.go(payers.quitter, "g", "q")
    world.go(payers.bulk, "g", "b", 2000, each=20)
    world.go(gateway.upset, [Gateway.kill, Gateway.pause, Gateway.cut_off], (1, 6))
    time.sleep(3)
    for node in [] if world.calm else world.random.sample(NODES, 4):
        world.fault(f"kill {node}")
        world.kill(node)
        outcome, _ = payers.pay_up(world, "g", f"without-{node}")
        world.expect("P2", f"a payment with no download, and {node} dead", outcome, "saved")
        time.sleep(3)
        world.start(node)
        world.settle("a kill")
    world.join()
    world.gateway("new", account=0)
    outcome, _ = payers.pay_up(world, "new", "p0-0", key="p-0", under="N35")
    world.expect("N35", "an old key at an empty folder, with no download", outcome, "saved")
    start_downloading(world, 0)
    clients.finish(world)
