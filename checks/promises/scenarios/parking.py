"""Blocks park batches and gateways hedge them all the time, amid faults (rules X21 to X23)."""

import time
from collections import Counter

from promises.harness import charters, clients, payers
from promises.harness.charters import Charter
from promises.harness.record import Log
from promises.harness.world import HEALS_WITHIN, NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.chunks import expect_pairs_to_serve
from promises.scenarios.firms import Gateway, start_applications

LONE, COPIES = ["g0", "g1"], ["copy-0", "copy-1"]
# With fewer than these, the case has not tried what it is for.
LEAST_PARKED, LEAST_REPEATED, LEAST_LANES = 20, 5, 4
# What a lane carries in a second beside lying carriers, and what those tell in each round.
LANE_RATE = 400
CARRIERS_LIES = [["Lure"], ["CheatClients"], ["ForgeBatches"], ["Withhold", "Stall"]]
CARRIERS_LIES += [["CheatClients", "ForgeBatches", "Equivocate", "FalseReports"]]
LIE_SECONDS = 12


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


def lying_carriers(world):
    """An account needs several lanes, and two of its seven carriers lie (P12)."""
    world.nodes, liars = list(range(7)), [5, 6]
    world.found(SMALL, quota={"transactions_per_s": LANE_RATE})
    for node in liars:
        world.make_liar(node)
    world.has_uneven_relays = True
    large = Gateway(world, "large", homes=liars, has_relay=True)
    world.go(large.upset, [Gateway.kill, Gateway.kill_often], (15, 30))
    start_applications(world, ["large"], rate=2 * LANE_RATE, each=20, forges_at=world.honest)
    world.go(payers.lister, ["large"], "list")
    for name, home in zip(COPIES, liars, strict=True):
        gateway = Gateway(world, name, account=1, homes=[home], has_relay=True)
        world.go(gateway.upset, [Gateway.kill, Gateway.pause, Gateway.put_back], (10, 20))
    for it in payers.roamer, payers.lister, payers.hurrier, payers.canceller:
        world.go(it, COPIES, it.__name__)

    for turn, lies in enumerate(CARRIERS_LIES):
        for node in liars:
            world.tell_lies(node, *lies)
        time.sleep(LIE_SECONDS)
        # With the liars, too few validators may be left to vote while this one is away.
        if not world.calm:
            node, kind = world.random.choice(world.honest), ["kill", "pause", "cut"][turn % 3]
            world.fault(f"{kind} {node}")
            with faults.away(world, node, kind):
                time.sleep(world.random.uniform(1, 4))
        for gateways in ["large"], COPIES:
            name = f"beside-liars-{turn}-at-{gateways[0]}"
            outcome, _ = payers.pay_up(world, gateways, name, patience=HEALS_WITHIN, under="P12")
            world.expect("P12", f"a payment while carriers tell the lies {lies}", outcome, "saved")
    world.join()
    told = sum(map(world.lies_told, liars), Counter())
    world.kill(*liars)
    log = clients.finish(world)
    assert world.calm or all(told[it] for it in ("lure", "cheat-clients", "forge-batches")), told
    lanes = {log.headers[slot]["lane"] for slot, it in log.marks.items() if it["account"] == 0}
    assert len(lanes) >= LEAST_LANES, lanes
    _require_parking(world, log)


def _new_view_key(world, _, fault=lambda: None):
    folder = world.root / f"view-key-{world.epoch}"
    change = charters.new_view_key(world, f"payer-{world.accounts[LONE[0]]}", folder)
    handovers.amid(world, Charter(world, *change).approve(), fault)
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
    _require_parking(world, clients.finish(world))


def _require_parking(world, log: Log):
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
