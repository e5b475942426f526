"""Each firm has only its own view keys, which change while a gateway and its standby fail (N66)."""

import json
import shutil
import time
from pathlib import Path

from promises.harness import charters, clients, payers
from promises.harness.charters import Charter
from promises.harness.world import HEALS_WITHIN, NODES, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.copies import FAULTS
from promises.scenarios.firms import Gateway
from promises.wire import get

# The payee has no account. It owns the topic of its name, to which most clients pay.
PAYER, PAYEE, STRANGER = "payer-0", "a", "payer-1"
PAIR = ["g0", "g1"]


def folder_of(world, party: str) -> Path:
    return world.cluster.parent / party


def give_keys(world, party: str, holder: str) -> list:
    """Gives `holder` a copy of the party's present file. Returns the flags that name the copy."""
    draft = Path(shutil.copy(folder_of(world, party) / "view.keys", world.root / "draft.keys"))
    return ["--view-keys", draft.replace(world.root / f"{holder}.keys")]


def rotate(world, party: str) -> list:
    return charters.new_view_key(world, party, folder_of(world, party))


def list_payee(world):
    Charter(world, *rotate(world, PAYEE)).approve().submit()
    handovers.conclude(world, "N54")


def view_keys(world):
    world.found(SMALL)
    list_payee(world)
    for at, name in enumerate(PAIR):
        flags, homes = give_keys(world, PAYER, name), [(2 * at + it) % 4 for it in NODES]
        gateway = Gateway(world, name, *flags, account=0, homes=homes, has_relay=True)
        world.go(gateway.upset, FAULTS, (4, 12))
    for it in payers.roamer, payers.lister, payers.hurrier, payers.canceller, payers.doubter:
        world.go(it, PAIR, it.__name__)
    world.go(payers.bulk, PAIR, "b", 500, each=20)
    world.gateway("payee", *give_keys(world, PAYEE, "payee"), key=None)
    world.go(clients.reader, ["payee"], [PAYEE])
    world.go(clients.follower, ["payee"], PAYEE)
    world.gateway("stranger", *give_keys(world, STRANGER, "stranger"), key=None)
    world.go(pry, "stranger")
    time.sleep(5)

    plan = [faults.kill_all, faults.stall, faults.wipe, faults.cut_off]
    for parties, fault in zip(
        [[PAYER], [PAYEE], [PAYER, PAYEE], [PAYER]], world.random.sample(plan, 4), strict=True
    ):
        _rotate_amid(world, parties, fault)

    world.join()
    # An empty folder must open the batches of every earlier key to know what they have paid.
    world.gateway("new", *give_keys(world, PAYER, "new"), account=0)
    for name in "roamer-0", *(f"in-epoch-{it}" for it in range(2, world.epoch + 1)):
        outcome, _ = payers.pay_up(world, "new", name, under="N66")
        world.expect("N66", f"the key {name} at an empty folder", outcome, "saved")
    clients.finish(world)


def _rotate_amid(world, parties: list[str], fault):
    """One gateway of the pair gets its new file first, as the runbook says, and one too late."""
    early, late = world.random.sample(PAIR, 2)
    stolen = give_keys(world, PAYEE, "thief")
    changes = [word for it in parties for word in rotate(world, it)]
    give_keys(world, PAYER, early)
    give_keys(world, PAYEE, "payee")
    node = world.random.choice(world.nodes)
    world.fault(f"new view keys for {parties}, amid {fault.__name__} {node}")
    charter = Charter(world, *changes).approve()
    handovers.amid(world, charter, lambda: world.calm or fault(world, node))
    handovers.conclude(world, "N66")

    name, held_up = f"in-epoch-{world.epoch}", f"held-up-in-epoch-{world.epoch}"
    outcome, answer = payers.pay_up(world, early, name, patience=HEALS_WITHIN, under="N66")
    assert world.expect("N66", "a payment under the new view keys", outcome, "saved")
    if PAYER in parties:
        outcome, _ = payers.pay(world, late, held_up, timeout=3, under="N66")
        world.expect("N66", "a new key where the view key is missing", outcome, "refused", None)
    give_keys(world, PAYER, late)
    for it in name, held_up:
        outcome, _ = payers.pay_up(world, late, it, patience=HEALS_WITHIN, under="N66")
        world.expect("N66", f"the key {it}, once that gateway has the file", outcome, "saved")

    words = "read", "--cluster", world.cluster, "--json", "--current", "--topic", PAYEE
    done = world.command(*words, "--from", answer["slot"], *stolen)
    keys = [json.loads(it).get("key") for it in done.stdout.splitlines()]
    got = [done.returncode, name in keys] if PAYEE not in parties else [done.returncode, any(keys)]
    what = f"the payee's earlier file ({done.stderr[-300:]!r}) exits with, and opens new payments"
    world.expect("N66 G18", what, got, [1, False] if PAYEE in parties else [0, True])


def read_sealed(world, gateway: str, start: int, topic: str) -> dict | None:
    """A current read of payments between other parties. The judge wants each listed, and unopened."""
    sent, path = world.now(), f"/v1/log?from={start}&topic={topic}&current=true"
    if page := get(world.ports[gateway], path, timeout=15):
        world.expect("G18", f"{gateway} opens others' payments", len(page["entries"]), 0)
        slots, ends = clients.checksums(page["unreadable"]), (page["next"], page["retrieved"])
        clients.note_read(world, "a stranger's gateway", gateway, start, slots, topic, sent, *ends)
    return page


def pry(world, _, gateway: str):
    start = 0
    for _ in clients.turns(world, 1):
        if page := read_sealed(world, gateway, start, PAYEE):
            start = page["next"]
