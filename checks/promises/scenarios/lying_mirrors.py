"""Mirrors lie to payees and to each other, and a validator lies to them (N40, N43)."""

import time

from promises.harness import clients, mirroring, payers
from promises.harness.hiding_proxy import HidingProxy
from promises.harness.lying_proxy import LyingProxy
from promises.harness.mirroring import await_readiness, name_of
from promises.harness.world import AGREE, MIRRORS, PORT, SMALL
from promises.scenarios import faults
from promises.scenarios.firms import start_payees
from promises.scenarios.liars import HONEST, LIAR, PROXY_PORT, read_beside_liars

COPIES = ["g0", "g1"]
# What the lying mirror tells its peers in each round, and what the lying validator adds to that.
ROUNDS = {
    "FalseBatches": ["Equivocate"],
    "FalseVerdicts": ["Replay", "ForgeBatches"],
    "BadChunks": ["HideDecision"],
    "Tarpit": ["Withhold"],
}
ROUND_SECONDS = 12


def lying_mirrors(world):
    """A validator and a mirror lie to all, while the honest mirrors lose their disks in turn."""
    mirroring.found(world, SMALL)
    liar, *honest = world.random.sample(MIRRORS, len(MIRRORS))
    proxies = {}
    for it in liar, LIAR:
        world.make_liar(it)
        proxies[it] = LyingProxy(PROXY_PORT + it, PORT + it, f"{world.seed}/{it}", world.calm)
    lied = world.cluster_with_ports("lied", {node: it.port for node, it in proxies.items()})
    for name in COPIES:
        world.gateway(name, "--mirror", name_of(liar), account=0, cluster=lied)
    for it in payers.roamer, payers.doubter, payers.lister:
        world.go(it, COPIES, it.__name__)
    world.go(payers.bulk, COPIES, "b", 1000, each=20)
    start_payees(world, COPIES, HONEST)
    world.go(clients.reader, honest)
    for node in HONEST:
        world.go(clients.submitter, node, "h")

    for turn, (lie, more) in enumerate(ROUNDS.items()):
        world.tell_lies(liar, "CheatClients", lie)
        world.tell_lies(LIAR, "CheatClients", lie, *more)
        end = world.now() + ROUND_SECONDS
        while world.now() < end:
            start = max(0, world.status(1).get("ordered", 0) - world.random.randrange(300))
            _expect_read(world, lied, start, world.random.choice(["a", None]), liar)
        if not world.calm:
            world.fault(f"wipe {honest[turn % 2]}")
            faults.wipe(world, honest[turn % 2])
        assert await_readiness(world, f"a wipe amid {lie}", *honest)
    world.join()
    for node, proxy in proxies.items():
        assert world.calm or world.lies_told(node) and proxy.told["bend"], (node, proxy.told)
    world.restart(liar, LIAR)
    clients.finish(world)


def _expect_read(world, file, start: int, topic: str | None, liar: int):
    done = read_beside_liars(world, file, start, topic, True, "--mirror", name_of(liar))
    what = f"a read of the topic {topic} beside a lying mirror ({done.stderr[-400:]!r}) exits with"
    world.expect("N43 N20", what, done.returncode, 0)


def hiding_mirrors(world):
    """One, two or all three mirrors tell a payee that nobody has paid it, and attest to that."""
    mirroring.found(world)
    order, files = world.random.sample(MIRRORS, len(MIRRORS)), {}
    for count, mirror in enumerate(order, 1):
        HidingProxy(world, PROXY_PORT + mirror, mirror)
        ports = {it: PROXY_PORT + it for it in order[:count]}
        files[count] = world.cluster_with_ports(f"{count}-liars", ports)
    world.gateway("g")
    world.go(payers.payer, "g", "p")
    world.go(payers.bulk, "g", "b", 1000, each=20)
    for count, file in files.items():
        world.gateway(f"payee-{count}", "--mirror", name_of(order[0]), cluster=file)
        world.go(clients.reader, [f"payee-{count}"], ["a", "b"])
    world.go(clients.follower, ["payee-1"], "a")

    for turn in range(6):
        _, answer = payers.pay_up(world, "g", f"hidden-{turn}")
        # The proxies' pages fit their attestations only for whole blocks.
        start = answer["receipt"]["proof"]["pages"]["order"]["block"]["first_slot"]
        for count, file in files.items():
            if world.calm or len(MIRRORS) - count >= AGREE:
                _expect_read(world, file, start, "a", order[0])
                continue
            done = read_beside_liars(world, file, start, "a", True, "--mirror", name_of(order[0]))
            what = (
                f"among {count} liars, a payee ({done.stderr[-400:]!r}) exits with, and blames them"
            )
            world.expect("N43", what, [done.returncode, "faulty" in done.stderr], [1, True])
        _expect_read(world, files[len(MIRRORS)], start, None, order[0])
        time.sleep(1)
    if not world.calm:
        found = world.metric(f"payee-{len(MIRRORS)}", "faulty_mirrors")
        world.expect("N43", "a gateway among liars has found some out", bool(found), True)
    clients.finish(world)


def miscoded_for_mirrors(world):
    """Mirrors must agree on a liar's miscoded batches, and voters give their receipts with no mirror."""
    mirroring.found(world)
    for node in HONEST:
        world.go(clients.submitter, node, "h")
    world.go(clients.reader, MIRRORS)
    world.make_liar(LIAR)
    world.note("miscoding")
    for lie in "Miscode", "BadEncoding":
        world.tell_lies(LIAR, {lie: {"batches_per_s": 500, "batch_bytes": 16_000}})
        time.sleep(5)
    world.restart(LIAR)
    log = clients.finish(world)

    world.kill(*MIRRORS, LIAR)
    rows = list({it.slot: it for it in log.rows if log.headers[it.slot]["lane"] == LIAR}.values())
    kinds = set()
    for it in world.random.sample(rows, min(40, len(rows))):
        receipt = clients.try_receipt(world, world.random.choice(HONEST), it.slot, it.index)
        if world.expect("N42", f"a receipt in the liar's slot {it.slot}", bool(receipt), True):
            kinds |= receipt["proof"].keys()
    assert world.calm or "whole" in kinds, kinds
