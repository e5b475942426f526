"""All ordinary faults in a random order, under every kind of client."""

import json
import signal
import time
from functools import partial

from promises.harness import clients, payers
from promises.harness.disks import fill, free, mount
from promises.harness.processes import until
from promises.harness.record import body
from promises.harness.world import NODES, SMALL
from promises.scenarios.export import racing_exporters
from promises.scenarios.faults import ALONE, AMID_OTHERS, FLIPPED, KEEPS, bystanders

# The second may not fail over, and its payments live only some seconds, so that some expire.
GATEWAYS = {"g0": [], "g1": ["--lifetime", 700, "--via"]}


def mixed(world):
    world.found(SMALL)
    _start_clients(world)
    with open(world.root / "followed", "w") as out:
        follow = "read", "--cluster", world.cluster, "--json", "--follow", "--topic", "a"
        world.spawn("follower", world.tidelog, *follow, stdout=out)

    time.sleep(8)
    plan = [(it, False) for it in ALONE] + [(it, True) for it in AMID_OTHERS]
    for fault, is_amid_others in world.random.sample(plan, len(plan)):
        node = world.random.choice(NODES)
        if not world.calm:
            world.fault(f"{fault.__name__} {node}")
            others = is_amid_others and world.go(bystanders, node)
            fault(world, node)
            if others:
                others.join()
        if not world.settle(fault.__name__, "G10 " + KEEPS.get(fault, "")):
            break
        time.sleep(5 if world.calm else 1)

    clients.finish(world)
    world.kill("follower", *NODES)
    entries = [json.loads(it) for it in open(world.root / "followed") if it.endswith("\n")]
    # It may have been killed in the middle of a slot.
    clients.note_read(world, "library", "read --follow", 0, clients.checksums(entries)[:-1], "a")
    for node in set(NODES) - FLIPPED:
        world.expect_fsck("N11", node, "sound disk", 0)


def _start_clients(world):
    for home, (name, flags) in enumerate(GATEWAYS.items()):
        mount(world.root / name)
        world.gateway(name, *flags, node=home, new=True)
        world.go(payers.payer, name, f"p{name}")
        world.go(payers.payer, name, f"r{name}")
        world.go(payers.quitter, name, f"q{name}")
        world.go(payers.bulk, name, f"b{name}", 100, each=10)
        world.go(_upset_gateway, name, home)
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.streamer, node, f"s{node}")
        world.go(clients.reader, [node])
    world.go(clients.reader, list(GATEWAYS), ["a", "b", None])
    world.go(_commands)
    world.go(racing_exporters)


def _upset_gateway(world, dice, name, home):
    kinds = ["kill", "stop", "pause", "fill"]
    dice.shuffle(kinds)
    for turn in clients.turns(world, dice.uniform(8, 14)):
        if world.calm or not turn:
            continue
        kind = kinds[turn % 4]
        world.fault(f"{kind} {name}")
        if kind == "pause":
            with world.paused(name):
                time.sleep(dice.uniform(1, 12))
        elif kind == "fill":
            _fill_gateway(world, name, turn)
        else:
            world.kill(name, how=signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            time.sleep(dice.choice([0, 0, 2, 12]))
            refusal = world.gateway(name, *GATEWAYS[name], node=(home + turn) % 4)
            world.expect("N24", f"a start after a {kind}", refusal, None)


def _fill_gateway(world, name, turn):
    disk, halted = world.root / name, partial(world.metric, name, "halted")
    fill(disk)
    if until(halted, 8) is None:
        return free(disk)
    keys = [f"full-{name}-{turn}-{it}" for it in range(2)]
    got = [payers.pay(world, name, key, size=200_000, timeout=5)[0] for key in keys]
    world.expect("N30", f"a payment is saved on a full disk ({got})", "saved" in got, False)
    free(disk)
    world.wait("N30", "the gateway to go on once it has room", lambda: halted() == 0, 30)


def _commands(world, dice):
    """The Rust library, through `tidelog read` and `tidelog submit --key`."""
    common = "--cluster", world.cluster, "--json"
    for turn in clients.turns(world, 1.5):
        back, topic = dice.randrange(400), dice.choice(["a", "b", None])
        if status := world.status(turn % 4):
            start, sent = max(0, status["retrieved"] - back), world.now()
            flags = ["--current", "--from", start, *["--topic", topic] * bool(topic)]
            if (done := world.command("read", *common, *flags, timeout=15)).returncode == 0:
                slots = clients.checksums(map(json.loads, done.stdout.splitlines()))
                clients.note_read(world, "library", "read", start, slots, topic, current_at=sent)

        # Each key is paid twice, and a third of the commands are killed at once.
        name, sent = f"cli-{turn // 2}", world.now()
        data = body(name, payers.DATA_BYTES).decode()
        flags = ["--key", name, "--topic", "a", "--state", world.root / "state"]
        flags += ["--node", dice.choice(NODES)]
        done = world.command("submit", data, *common, *flags, timeout=dice.choice([0.05, 10, 10]))
        answer = json.loads(done.stdout) if done.returncode == 0 else {}
        outcome = "saved" if answer else None
        payers.note_payment(world, None, name, sent, "N19", outcome, **clients.position(answer))
