"""Validators, keys, payers and mirrors change while the log runs (G15, N48 to N56)."""

import json
import shutil
import time
from functools import wraps

from promises.harness import charters, clients, mirroring, payers
from promises.harness.charters import Charter, operate
from promises.harness.credentials import bearer
from promises.harness.disks import copy, empty
from promises.harness.world import AGREE, MIRRORS, NODES, PAYERS, PEER_PORT, PORT, SMALL
from promises.judge.proofs import epoch_that_signed
from promises.scenarios import faults, handovers
from promises.scenarios.chunks import expect_pairs_to_serve
from promises.scenarios.copies import race
from promises.scenarios.export import racing_exporters
from promises.scenarios.firms import Gateway, start_applications, start_payees
from promises.scenarios.mirrors import FAULTS as MIRRORS_FAULTS
from promises.scenarios.mirrors import Mirror, expect_read, expect_roles
from promises.wire import call

# The ports of a thief's copy of the whole cluster are so much higher than the true ones.
THIEFS_PORTS = 500


def start_clients(world, node: int):
    world.go(clients.submitter, node, "h")
    world.go(clients.streamer, node, f"s{node}")
    world.go(clients.reader, world.mirrors or [node])


def start_load(world, rate=1000):
    world.gateway("g")
    start_applications(world, ["g"], rate, each=20)
    for node in world.honest:
        start_clients(world, node)


def _of_a_founder(change):
    """The same change of a seat's holder, for a founder. The newcomer then gets clients."""

    @wraps(change)
    def fault(world, _):
        leaver = world.random.choice([it for it in world.nodes if it in NODES])
        seat = world.nodes.index(leaver)
        change(world, leaver)
        start_clients(world, world.nodes[seat])

    return fault


def new_keys(world):
    """Keys change amid kills, cuts and lost disks, while copies of a gateway fail over."""
    world.found(SMALL)
    race(world, handovers.OF_KEYS * 2, rate=1000, deadlines=1, applications=[payers.doubter])


def new_members(world):
    """Every founder is replaced amid faults, and its disk destroyed. Nothing may be lost (N51, N52)."""
    world.spares = [4, 5, 6, 7]
    world.found(SMALL)
    clients.pour(world, 0, "old", 30)
    receipts = [clients.insist(world, 1, f"early-{it}", 100, compact=it) for it in (False, True)]
    # No operator ever touches this one, or its cluster file.
    world.gateway("untended", account=2, cluster=world.founding_file)
    world.go(payers.payer, "untended", "u")
    world.go(clients.follower, ["untended"], "a")
    receipts.append(payers.pay_up(world, "untended", "before")[1])
    world.go(racing_exporters)
    world.go(_pay_at_the_end)

    plan = [*map(_of_a_founder, handovers.OF_HOLDERS), handovers.new_keys, faults.wipe]
    race(world, plan, rate=1000, deadlines=1)
    expect_pairs_to_serve(world, "N51")
    for it in receipts:
        _expect_to_stay_valid(world, it["receipt"])
    world.kill(*world.nodes)
    for node in world.nodes:
        world.expect_fsck("N11", node, "sound disk", 0)


def _pay_at_the_end(world, _):
    world.stopping.wait()
    for name in "before", "after":
        outcome, _ = payers.pay_up(world, "untended", name, under="N52")
        world.expect("N52", f"the key {name} at a gateway with the founding file", outcome, "saved")


def _renew(world, receipt: dict) -> dict | None:
    (path := world.root / "receipt.json").write_text(json.dumps(receipt))
    done = world.command("verify", "--cluster", world.cluster, "--renew", "--sealed", path)
    return json.loads(path.read_text()) if done.returncode == 0 else None


def _expect_to_stay_valid(world, receipt: dict):
    world.expect("G15", "a founders' receipt verifies", bool(clients.verify(world, receipt)), True)
    renewed = _renew(world, receipt)
    epoch = renewed and clients.verify(world, renewed) and epoch_that_signed(renewed)
    world.expect("G15", "a renewed receipt verifies with acks of the epoch", epoch, world.epoch)


def seats_of_seven(world):
    """Of seven validators, f are replaced at once until no founder is left (N48, N51, N53)."""
    world.nodes, world.spares = list(range(7)), list(range(7, 14))
    world.found(SMALL)
    start_load(world)
    clients.pour(world, 0, "old", 30)
    last, *founders = world.random.sample(world.nodes, len(world.nodes))
    # Newcomers get their ids in the order of their seats.
    for leavers in map(sorted, zip(founders[::2], founders[1::2], strict=True)):
        files = dict(charters.enrol(world) for _ in leavers)
        seats = [f"--seat={seat}={file}" for seat, file in zip(leavers, files.values())]
        charter = Charter(world, *seats).approve(*leavers)
        for pair in zip(files, leavers):
            charter.seat(*pair)
        others = [] if world.calm else [world.go(faults.bystanders, None)]
        charter.submit()
        for it in leavers:
            handovers.switch_off(world, it)
        for it in others:
            it.join()
        handovers.conclude(world, "N48 N51")
    handovers.new_holder_that_goes_back(world, last)
    clients.finish(world)


def sleepers(world):
    """One sleeps while all others get new keys or new holders, and is told nothing (N53)."""
    world.spares = list(range(4, 12))
    world.found(SMALL)
    start_load(world)
    for kind in [] if world.calm else world.random.sample(["kill", "pause", "cut", "wipe"], 4):
        sleeper, stayer, *leavers = world.random.sample(world.nodes, len(world.nodes))
        world.fault(f"{kind} {sleeper} for three handovers")
        with faults.away(world, sleeper, kind.replace("wipe", "kill")):
            handovers.new_keys(world, stayer, but=[sleeper])
            for it in leavers:
                handovers.new_holder(world, it, but=[sleeper])
            if kind == "wipe":
                world.spoil(sleeper)
                empty(world.data(sleeper))
        handovers.conclude(world, "N53")
        with faults.away(world, stayer, "kill"):
            is_saved = bool(clients.insist(world, sleeper, f"after-{kind}", 100))
            world.expect("N53", "what needs the sleeper's vote is saved", is_saved, True)
        world.settle("a kill")
    clients.finish(world)


def mirrors_and_members(world):
    """Validators that only vote are replaced, while the mirrors fail on their own schedule (N52)."""
    world.spares = [11, 12, 13, 14]
    mirroring.found(world, SMALL)
    for it in MIRRORS:
        world.go(Mirror(world, it).upset, MIRRORS_FAULTS, (4, 16))
    plan = [*map(_of_a_founder, handovers.OF_HOLDERS), *world.random.sample(handovers.OF_KEYS, 3)]
    race(world, plan, rate=1000, deadlines=1)
    charters.await_epoch(world, "N52", *MIRRORS)
    expect_roles(world)


def chartered_mirrors(world):
    """Charters add mirrors under load, set `agree`, and replace a mirror (N54, N50)."""
    world.spares = [4, 5, 6, 7]
    world.found(SMALL, before_start=lambda: [world.configure(it, None) for it in NODES])
    start_load(world)
    time.sleep(5)
    _add_mirrors(world, 3)
    Charter(world, "--agree", AGREE).approve().submit()
    handovers.conclude(world, "N54")

    def only_vote():
        return all(world.status(it).get("vote_only") for it in NODES)

    world.wait("N54", "the validators to stop downloading", only_vote, 30)
    expect_roles(world)

    gone = world.random.choice(world.mirrors)
    _add_mirrors(world, 1, "--remove-mirror", mirroring.name_of(gone))
    world.mirrors.remove(gone)
    with world.paused(world.mirrors[0]):
        slot = payers.pay_up(world, "g", "for-the-new-mirror", under="N54")[1]["slot"]
        expect_read(world, "N54", "when the new mirror must attest", slot, "a")
    time.sleep(3)
    has_slot = world.status(gone).get("retrieved", 0) > slot
    world.expect("N50", "a mirror has a slot from after its removal", has_slot, False)
    clients.finish(world)


def _add_mirrors(world, count: int, *changes):
    files = dict(charters.enrol(world, "--mirror") for _ in range(count))
    charter = Charter(world, *changes, *(f"--add-mirror={it}" for it in files.values()))
    for mirror in files:
        charter.add_mirror(mirror)
    charter.approve().submit()
    handovers.conclude(world, "N54")
    assert mirroring.await_readiness(world, "their charter", *files, promises="N54")


def new_payers(world):
    """A payer joins. Then all keys of another are replaced, while a thief pays with one (N54, N50)."""
    world.found(SMALL)
    owner = Gateway(world, "owner", account=0, homes=NODES)
    Gateway(world, "thief", account=0, homes=[1], has_relay=True)
    world.gateway("payee", cluster=world.founding_file)
    start_payees(world, ["payee"])
    world.go(clients.commands_reader)
    for node in NODES:
        start_clients(world, node)

    file = _make_payer(world, PAYERS, world.payer_key(PAYERS).parent)
    Charter(world, "--add-payer", file).approve().submit()
    world.gateway("joiner", account=PAYERS, cluster=world.founding_file)
    outcome, _ = payers.pay_up(world, "joiner", "first", under="N54")
    world.expect("N54", "a new payer's first payment", outcome, "saved")
    world.go(payers.payer, "joiner", "p")
    world.go(payers.bulk, "joiner", "b", 1000, each=20)
    handovers.conclude(world, "N54")

    assert payers.pay_up(world, "owner", "before")[0] == "saved"
    assert payers.pay_up(world, "thief", "theft")[0] == "saved"
    file = _make_payer(world, 0, world.payer_key(0).parent / "new")
    charter = Charter(world, "--payer-keys", f"0={file}").approve()
    # What the thief signs as the writer of the chain arrives after the handover.
    with world.paused("relay-thief"):
        payers.pay(world, "thief", "held-back", timeout=0.3)
        others = world.go(faults.bystanders, None)
        charter.submit()
        others.join()
    handovers.conclude(world, "N54")
    for name in "held-back", "too-late":
        outcome, _ = payers.pay_up(world, "thief", name, patience=8, may_fail=True, timeout=4)
        world.expect("N50", f"{name}, under a key that is struck off", outcome, "refused", None)
    world.kill("owner")
    owner.options["key"] = "new/payer"
    owner.start()
    for name in "before", "theft", "held-back", "after":
        outcome, _ = payers.pay_up(world, "owner", name, under="N54")
        world.expect("N54", f"the key {name} under the payer's new keys", outcome, "saved")
    clients.finish(world)


def _make_payer(world, account: int, folder) -> str:
    words = f"payer-{account}", "--dir", folder, "--exchange", folder
    file = operate(world, "found", "payer", *words, promises="N54")
    world.share_view_keys(folder)
    return file


def former_keys(world):
    """A thief has every founder's key and folder, and each key has been replaced (G15, N50)."""
    stolen = world.root / "stolen"
    world.found(SMALL, before_start=lambda: copy(world.cluster.parent, stolen))
    start_load(world)
    for node in world.random.sample(NODES, len(NODES)):
        handovers.new_keys(world, node)
    _pose_as_a_validator(world, stolen)
    _pose_as_the_cluster(world, stolen)
    clients.finish(world)


def _pose_as_a_validator(world, stolen):
    """It has validator 0's address, and would complete the quorum."""
    copy(stolen, twin := world.root / "twin")
    config = twin / "node-0/node.toml"
    config.write_text(config.read_text().replace(f':{PORT}"', f':{PORT + THIEFS_PORTS}"'))
    world.fault("kill 0 and 1, and start a twin of 0 with its former key")
    world.kill(0, 1)
    world.spawn("impostor", world.tidelog, "node", "--config", config)
    assert world.wait("", "the twin to start", lambda: world.status(THIEFS_PORTS), 60)
    is_saved = bool(clients.submit(world, 2, "needs-a-former-key", 100, timeout=12))
    world.expect("N50", "what needs a former key's vote is saved", is_saved, False)
    got = [world.status(THIEFS_PORTS)[it] for it in ("peers", "retrieved")]
    world.expect("N50", "the peers and the slots that a former key has got", got, [0, 0])
    world.kill("impostor")
    world.start(0, 1)
    world.settle("two were killed")


def _pose_as_the_cluster(world, stolen):
    """It runs a log of its own with all the former keys, and clients are led to that."""

    def move(path):
        text = path.read_text()
        for port in (first + node for first in (PORT, PEER_PORT) for node in NODES):
            text = text.replace(f':{port}"', f':{port + THIEFS_PORTS}"')
        path.write_text(text)
        return path

    misled = move(stolen / "cluster.toml")
    for node in NODES:
        config = move(stolen / f"node-{node}/node.toml")
        world.spawn(f"impostor-{node}", world.tidelog, "node", "--config", config)
    # The premise is that a client which has heard of no handover is taken in.
    unaware = {"env": {"XDG_STATE_HOME": str(world.root / "unaware")}}
    assert world.command("submit", "false", "--cluster", misled, **unaware).returncode == 0
    forged = json.loads(call(PORT + THIEFS_PORTS, "/v1/transactions", b"forged")[1])["receipt"]
    world.expect("G15", "a forged receipt is renewed", bool(_renew(world, forged)), False)

    # These know of the handovers by the proofs that earlier commands have stored.
    for words in ["submit", "misled"], ["read"], ["read", "--current"]:
        done = world.command(*words, "--cluster", misled, timeout=10)
        got = [done.returncode == 0, done.stdout]
        world.expect("G15", f"{words} at former keys passes, and prints", got, [False, ""])
    # And this one by the proofs in its folder.
    world.gateway("misled")
    assert payers.pay_up(world, "misled", "true")[0] == "saved"
    world.kill("misled")
    world.gateway("misled", cluster=misled, **unaware)
    outcome, _ = payers.pay(world, "misled", "led-astray", timeout=10, under="G15")
    world.expect("G15", "a payment that only former keys can answer", outcome, None, "refused")
    is_read = bool(clients.read(world, "misled", 0, timeout=10, current=True, unsigned=True))
    world.expect("G15", "a gateway's current read at former keys passes", is_read, False)
    world.kill(*(f"impostor-{node}" for node in NODES))


def expulsion(world):
    """A liar is expelled against its will, with a new coin, and its clients are shut out (N48, N50)."""
    liar, world.spares = 3, [4]
    world.found(SMALL + world.use_tls(f"node-{liar}"))
    world.make_liar(liar)
    start_load(world)

    def answers() -> set[int]:
        tokens = {it: bearer(world.token_at(it, f"node-{liar}")) for it in world.honest}
        return {call(PORT + it, "/v1/log?from=0&limit=1", None, tokens[it])[0] for it in tokens}

    assert answers() == {200}
    lies = "Equivocate", "Withhold", "BadChunks", "Stall", "Replay", "HideDecision"
    world.tell_lies(liar, *world.random.sample(lies, 3), {"Censor": {"victims": [0, 1]}})
    time.sleep(8)
    newcomer, file = charters.enrol(world)
    charter = Charter(world, "--seat", f"{liar}={file}")
    charter.make_coin(*world.honest, newcomer).approve().seat(newcomer, liar)
    charter.submit()
    handovers.conclude(world)
    lacking = [it for it in world.nodes if world.status(it).get("lacks_coin_share")]
    world.expect("N54", "the validators without a share of the new coin", lacking, [])
    world.wait("N50", "the ports to shut the leaver's client out", lambda: answers() == {401}, 30)

    slot = clients.insist(world, newcomer, "not-for-the-leaver", 100)["slot"]
    time.sleep(5)
    has_slot = world.status(liar).get("retrieved", 0) > slot
    world.expect("N50", "a validator has a slot from after its expulsion", has_slot, False)
    handovers.destroy(world, liar)
    world.join()
    expect_pairs_to_serve(world, "N51")
    clients.finish(world)


def bad_charters(world):
    """What is malformed, unsafe or short of approvals is refused, and changes nothing (N49, N56)."""
    world.found()
    world.go(clients.submitter, 0, "h")

    def expect_refusal(what: str, *words, promises="N49"):
        done = world.command(*words)
        got = [done.returncode in (1, 2), bool(done.stderr)]
        world.expect(promises, f"{what} fails, and says why ({done.stderr!r})", got, [True, True])

    two_seats = [*charters.rotate(world, 0), *charters.rotate(world, 1)]
    drafting = "charter", "draft", "--cluster", world.cluster
    expect_refusal("a draft with over f new seats", *drafting, *two_seats)
    charter, rival = Charter(world, *two_seats[:2]).approve(), Charter(world).approve()
    expect_refusal("a charter with another's approvals", *charter.submitting(rival.approvals))
    copy(charter.approvals, few := world.root / "few")
    first, second, _ = sorted(few.iterdir())
    shutil.copy(first, second)
    expect_refusal("a charter with one approval twice", *charter.submitting(few))
    second.unlink()
    expect_refusal("a charter with f + 1 approvals", *charter.submitting(few))
    text = charter.path.read_text()
    charter.path.write_text(text[: len(text) // 2])
    expect_refusal("half a charter", *charter.submitting())
    charter.path.write_text(text)
    for body in b"{}", b'{"charter":"AAAA","approvals":[]}':
        world.expect("N49", f"{body} at the port", call(PORT, "/v1/charters", body)[0], 400)
    future = Charter(world, "--protocol", world.status(0)["newest_protocol"] + 1)
    expect_refusal("approving an unknown protocol", *future.approving(0), promises="N56")
    time.sleep(2)
    epochs = [world.status(it)["epoch"] for it in NODES]
    world.expect("N49", "the epochs after those refusals", epochs, [0] * len(NODES))

    rival.submit()
    expect_refusal("a charter that another has overtaken", *charter.submitting())
    handovers.conclude(world, "N49")
    clients.finish(world)
