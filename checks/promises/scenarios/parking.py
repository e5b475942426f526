"""Blocks park batches and gateways hedge them all the time, amid faults (rules X21 to X23)."""

import time

from promises.harness import charters, clients, payers
from promises.harness.charters import Charter
from promises.harness.record import Log
from promises.harness.world import NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.chunks import expect_pairs_to_serve
from promises.scenarios.firms import Gateway, start_applications

LONE, COPIES = ["g0", "g1"], ["copy-0", "copy-1"]
# With fewer than these, the case has not tried what it is for.
LEAST_PARKED, LEAST_REPEATED = 20, 5


def parked_amid_lost_disks(world):
    """Every validator loses its disk, and in the end any two must serve the whole log alone."""
    plan = [faults.wipe, faults.old_disk, faults.restore_by_runbook, faults.wipe]
    _begin(world)
    for fault, node in zip(plan, world.random.sample(NODES, len(NODES)), strict=True):
        if not world.calm:
            world.fault(f"{fault.__name__} {node}")
            fault(world, node)
        assert world.settle(fault.__name__, "G10 N1 N5")
        faults.in_turn(world, [world.random.choice([faults.kill_all, faults.pause, faults.stall])])
    _end(world)


def parked_amid_charters(world):
    """Keys, a seat's holder and the parties change, beside stalls and fast-forwards."""
    plan = [_new_view_key, _new_view_key_and_kill_all, handovers.new_keys_and_wipe]
    plan += [handovers.new_holder_while_one_is_away, faults.cut_off, faults.stall]
    world.spares = [4]
    _begin(world)
    faults.in_turn(world, world.random.sample(plan, len(plan)))
    _end(world)


def _new_view_key(world, _, fault=lambda: None):
    folder = world.root / f"view-key-{world.epoch}"
    words = f"payer-{world.accounts[LONE[0]]}", "--dir", folder, "--out", folder
    charters.operate(world, "view-key", "new", *words, promises="N54")
    world.share_view_keys(folder)
    handovers.amid(world, Charter(world, "--party", *folder.glob("*.party")).approve(), fault)
    handovers.conclude(world)


def _new_view_key_and_kill_all(world, node):
    _new_view_key(world, node, lambda: faults.kill_all(world, node))


def _begin(world):
    world.found(SMALL)
    world.has_uneven_relays = True
    for at, (name, flags) in enumerate(zip(LONE, [[], ["--deadline", "3s"]], strict=True)):
        gateway = Gateway(world, name, *flags, homes=[at], has_relay=True)
        world.go(gateway.upset, [Gateway.kill, Gateway.kill_often], (15, 30))
        world.go(payers.lister, [name], f"list-{name}")
    start_applications(world, LONE, rate=400, each=20)
    for at, name in enumerate(COPIES):
        gateway = Gateway(world, name, account=len(LONE), homes=[2 + at], has_relay=True)
        world.go(gateway.upset, [Gateway.kill, Gateway.pause, Gateway.put_back], (10, 20))
    for it in payers.roamer, payers.lister, payers.hurrier, payers.canceller:
        world.go(it, COPIES, it.__name__)
    world.go(payers.bulk, COPIES, "b", 200, each=20)
    for node in NODES:
        world.go(clients.streamer, node, f"s{node}")
    time.sleep(10)


def _end(world):
    world.join()
    expect_pairs_to_serve(world, "N1 N7")
    log = clients.finish(world)
    parked, repeated = count_parked(log), count_repeated(log)
    world.note("parking", slots=len(log.headers), parked=parked, repeated=repeated)
    assert parked >= LEAST_PARKED and repeated >= LEAST_REPEATED, (parked, repeated)


def count_parked(log: Log) -> int:
    """The batches with a slot after a later one of their lane. Only a parked one can have that."""
    tips, count = {}, 0
    for _, header in sorted(log.headers.items()):
        place = header["generation"], header["height"]
        count += place < tips.get(header["lane"], place)
        tips[header["lane"]] = max(place, tips.get(header["lane"], place))
    return count


def count_repeated(log: Log) -> int:
    """The further slots of signed batches with bytes, which a hedge or an eviction brings."""
    signed = [it for it in log.headers.values() if "payer" in it.get("part", {}) and it["length"]]
    return len(signed) - len({it["root"] for it in signed})
