"""No port lists any gateway, so each gets in by a key of the charter, until it loses that (N67)."""

import os
import time

from promises.harness import clients, mirroring, payers
from promises.harness.charters import Charter, operate
from promises.harness.world import HEALS_WITHIN, MIRRORS, NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.firms import Gateway
from promises.scenarios.mirrors import Mirror
from promises.scenarios.shards import PASSING_FAULTS, Shards
from promises.scenarios.view_keys import PAYEE, give_keys, list_payee, read_sealed, rotate

PAIR = ["g0", "g1"]
SHARDED = MIRRORS[0]


def admission(world):
    world.spares = [13]
    mirroring.found(world, SMALL + world.use_tls(), {11: SHARDED, 12: SHARDED})
    list_payee(world)
    env = {name: it for name, it in os.environ.items() if name != "TIDELOG_IDENTITY"}
    for name in PAIR:
        gateway = Gateway(world, name, account=0, homes=NODES, env=env)
        world.go(gateway.upset, [Gateway.kill, Gateway.pause, Gateway.wipe], (6, 14))
    for it in payers.roamer, payers.hurrier:
        world.go(it, PAIR, it.__name__)
    world.go(payers.bulk, PAIR, "b", 500, each=20)
    for name in "payee", "thief":
        world.gateway(name, *give_keys(world, PAYEE, name), key=None, env=env)
    world.go(clients.reader, ["payee"], [PAYEE])
    world.go(clients.follower, ["payee"], PAYEE)
    world.go(Shards(world, SHARDED).upset, PASSING_FAULTS, (4, 12))
    world.go(Mirror(world, MIRRORS[1]).upset, [Mirror.kill, Mirror.wipe], (4, 12))

    # A view key that no charter has listed.
    folder = world.root / "outsider-keys"
    operate(world, "view-key", "new", "outsider", "--dir", folder, "--out", folder, promises="")
    world.gateway("outsider", "--view-keys", folder / "view.keys", key=None, env=env)
    _expect_shut_out(world, "outsider")

    for fault in faults.kill_all, faults.wipe, handovers.new_holder:
        faults.in_turn(world, [fault])
        _expect_admitted(world, "thief", after=fault.__name__)

    change = rotate(world, PAYEE)
    give_keys(world, PAYEE, "payee")
    Charter(world, *change).approve().submit()
    handovers.conclude(world, "N67")
    # A node that has yet to hear of the charter cannot serve a later slot either.
    _expect_shut_out(world, "thief")
    _expect_admitted(world, "payee", after="its view key has changed")
    clients.finish(world)


def _pay(world, name: str) -> int:
    """To a topic that no payee owns, so that a read of it takes admission and no view key."""
    terms = {"topic": "b", "patience": HEALS_WITHIN, "under": "N67"}
    outcome, answer = payers.pay_up(world, PAIR, name, **terms)
    assert world.expect("N67", f"the payment {name}, by the payer's key alone", outcome, "saved")
    return answer["slot"]


def _has_read(world, reader: str, slot: int) -> bool:
    page = read_sealed(world, reader, slot, "b")
    return bool(page) and page["next"] > slot


def _expect_admitted(world, reader: str, after: str):
    slot = _pay(world, f"for-{reader}-at-{world.now()}")
    what = f"{reader} to read by its view key alone, after {after}"
    world.wait("N67", what, lambda: _has_read(world, reader, slot), HEALS_WITHIN)


def _expect_shut_out(world, reader: str):
    slot = _pay(world, f"not-for-{reader}")
    for _ in range(2):
        time.sleep(1)
        has_read = _has_read(world, reader, slot)
        world.expect("N67 N50", f"{reader} reads with a key that is not listed", has_read, False)
