"""All ordinary faults in a random order, under every kind of client."""

import json
import time

from promises.harness import clients, payers
from promises.harness.record import body
from promises.harness.world import NODES, SMALL
from promises.scenarios import faults, firms
from promises.scenarios.export import racing_exporters

# The second may not fail over, and has a deadline, so that some of its payments are cancelled.
GATEWAYS = {"g0": [], "g1": ["--deadline", "3s", "--via"]}


def mixed(world):
    world.found(SMALL)
    _start_clients(world)
    with open(world.root / "followed", "w") as out:
        follow = "read", "--cluster", world.cluster, "--json", "--follow", "--topic", "a"
        world.spawn("follower", world.tidelog, *follow, stdout=out)

    time.sleep(8)
    plan = [(it, False) for it in faults.ALONE] + [(it, True) for it in faults.AMID_OTHERS]
    world.random.shuffle(plan)
    amid_others = [at for at, (_, is_amid_others) in enumerate(plan) if is_amid_others]
    faults.in_turn(world, [fault for fault, _ in plan], amid_others)

    clients.finish(world)
    world.kill("follower", *NODES)
    entries = [json.loads(it) for it in open(world.root / "followed") if it.endswith("\n")]
    # It may have been killed in the middle of a slot.
    clients.note_read(world, "library", "read --follow", 0, clients.checksums(entries)[:-1], "a")
    for node in set(NODES) - world.flipped:
        world.expect_fsck("N11", node, "sound disk", 0)


def _start_clients(world):
    for home, (name, flags) in enumerate(GATEWAYS.items()):
        gateway = firms.Gateway(world, name, *flags, homes=[(home + it) % 4 for it in NODES])
        world.go(gateway.upset, firms.FAULTS, (8, 14))
    firms.start_applications(world, list(GATEWAYS), rate=100, each=10)
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.streamer, node, f"s{node}")
        world.go(clients.reader, [node])
    world.go(clients.commands_reader)
    world.go(_submit_keys)
    world.go(racing_exporters)


def _submit_keys(world, dice):
    """`tidelog submit --key` pays each key twice, and a third of the commands are killed at once."""
    common = ["--cluster", world.cluster, "--json", "--topic", "a"]
    common += ["--gateway", f"http://127.0.0.1:{world.ports['g0']}"]
    for turn in clients.turns(world, 1.5):
        name, sent = f"cli-{turn // 2}", world.now()
        words = "submit", body(name, payers.DATA_BYTES).decode(), "--key", name, *common
        done = world.command(*words, timeout=dice.choice([0.05, 10, 10]))
        answer = json.loads(done.stdout) if done.returncode == 0 else {}
        outcome = "saved" if answer else None
        payers.note_payment(world, "g0", name, sent, "N19", outcome, **clients.position(answer))
