"""Short procedures, with the power cut at one change after another."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from promises.power.machines import LOSSES, Gateway, Machine, start_steady_cluster
from promises.power.payer import Payer
from promises.power.rig import DURABLE, FINAL, PORT, STARTS, STAYS_DONE, payments, until

# No procedure makes so many changes, so a cut that is aimed there comes after its end.
AFTER_THE_END = 999
STEPS = ["enrol", "deal", "check", "close", "finish"]


def _as_time_allows(rig, seconds, first, rest):
    """All of the cases `first`, and then as many of `rest` as there is time for, shuffled."""
    rig.counts["cases in all"] = len(first) + len(rest)
    rest = itertools.takewhile(lambda _: rig.now() < seconds, rig.dice.sample(rest, len(rest)))
    for case in itertools.chain(first, rest):
        rig.note("case", case=case)
        rig.counts["cases"] += 1
        yield case


def _restarts(gateway, after) -> bool:
    gateway.start()
    if not (serves := gateway.serves()):
        gateway.rig.breaks(STARTS, f"after {after}: {gateway.last_words()}")
    return serves


def first_start(rig, seconds):
    """A gateway's first start or payment is cut. It must start again, and keep that through a cut."""
    start_steady_cluster(rig)
    gateway = Gateway(rig, 0, node=0)
    payer = Payer(rig, gateway, 100)
    gateway.tell("save")

    def begin(change, loss):
        gateway.tell("load")
        gateway.aim(change)
        gateway.start("--disk-mb", 64)
        assert gateway.serves(), gateway.last_words()
        [key] = payer.new_keys(rig.dice, 1)
        until(lambda: gateway.hangs_at or payer.post(key, timeout=0.5), 60)
        return gateway.cut(loss), key

    changes = next(it for it in itertools.count(20, 10) if not begin(it, "none")[0])
    cases = list(itertools.product(range(1, changes + 1), LOSSES + ["all"]))
    early_kills = [(change, loss) for change, loss in cases if change <= 50 and loss == "all"]
    rest = [it for it in cases if it not in early_kills]
    for change, loss in _as_time_allows(rig, seconds, early_kills, rest):
        where, key = begin(change, loss)
        after = f"keeping {loss} at change {change} ({where})"
        if _restarts(gateway, after):
            assert until(lambda: payer.post(key), 60), gateway.last_words()
            gateway.cut("none")
            after += ", a payment, and a power cut"
            if _restarts(gateway, after) and (state := payer.state(key)) != "saved":
                rig.breaks(FINAL, f"a saved key is {state} after {after}")
        gateway.cut("none")
    payer.judge(rig.read(0))


def index(rig, seconds):
    """Cuts as the index takes a segment, merges, is given up or is made anew. No key may go."""
    start_steady_cluster(rig, "--key-retention", "1s")
    gateway, dice = Gateway(rig, 0, node=0), rig.dice
    small, large = Payer(rig, gateway, 20, forgets=True), Payer(rig, gateway, 250_000, forgets=True)
    gateway.start("--disk-mb", 64)
    assert gateway.serves(), gateway.last_words()

    def must_stop():
        return gateway.hangs_at or rig.now() > seconds

    def fill_a_segment():
        last = gateway.segments()[1]
        for payer, count in itertools.cycle([(small, 40), (large, 4)]):
            if must_stop() or gateway.segments()[1] > last:
                return
            payer.stream([payer.new_keys(dice, count)], stops=must_stop)

    def cut():
        gateway.disarm()
        loss = dice.choice(LOSSES * 2 + ["all"])
        return f"keeping {loss} at {gateway.cut(loss)}"

    def spoil_the_index(is_deleted):
        folder = gateway.folder / "keys"
        if is_deleted:
            shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(exist_ok=True)
        for run in folder.iterdir():
            run.write_bytes(b"damaged")
        gateway.tell("flush")

    for _ in range(13):
        fill_a_segment()
    turn = 0
    while rig.now() < seconds and not rig.broken:
        if turn % 4 == 3 and turn < 160:
            gateway.aim(
                dice.randint(1, 16), dice.choice(["/keys/", "/keys/", "/links/", "/batches/"])
            )
            fill_a_segment()
            until(lambda: gateway.hangs_at, 0.2)
            cuts = [cut()]
        else:
            cuts = [cut()]
            spoil_the_index(is_deleted=turn % 4 == 0)
            for _ in range(dice.randint(1, 4)):
                most, words = dice.choice([(25, "/keys"), (8, "/keys"), (4, "remove")])
                gateway.aim(dice.randint(1, most), words)
                if not _restarts(gateway, cuts):
                    return
                until(lambda: gateway.hangs_at, 0.05)
                cuts.append(cut())
        if not _restarts(gateway, cuts):
            return
        small.retry(small.remembered(list(small.outcomes)), 30)
        turn += 1
    small.judge(rig.read(0))


def hung_syncs(rig, seconds):
    """A gateway's disk hangs at a sync. Nothing that rests on that may be sent or answered."""
    start_steady_cluster(rig)
    gateway = Gateway(rig, 0, node=0)
    payer = Payer(rig, gateway, 100)
    cases = list(itertools.product(["/journal/", "/batches/", "/links/"], LOSSES))
    for folder, loss in _as_time_allows(rig, seconds, cases, []):
        if not _restarts(gateway, "a sync that hung"):
            return
        payer.retry([*payer.born, *payer.new_keys(rig.dice, 1)])
        gateway.aim(1, f"sync {folder}")
        # The journal may be synced for the earlier keys. That holds up these all the same.
        keys = payer.new_keys(rig.dice, 3)
        with ThreadPoolExecutor() as pool:
            pool.submit(payer.stream, [keys])
            assert until(lambda: gateway.hangs_at, 60), gateway.last_words()
            # Retries and a question find the keys in memory.
            pool.submit(payer.post, keys[0])
            pool.submit(payer.stream, [keys])
            state = pool.submit(payer.state, keys[0])
            time.sleep(2)
            if folder == "/journal/" and payments(rig.read(0)).keys() & keys:
                rig.breaks(DURABLE, f"a batch was sent before {gateway.hangs_at}")
            where = gateway.cut(loss)
        if state.result() or payer.outcomes.keys() & keys:
            rig.breaks(DURABLE, f"a key was answered before {where}")
    if _restarts(gateway, "a sync that hung"):
        payer.retry([*payer.born])
        payer.judge(rig.read(0))


def ceremony(rig, seconds):
    """One member loses power in a step, or just after it. What was reported done must stay so."""
    machine, others = Machine(rig, "member"), rig.folder / "others"
    machine.tell("save")
    losses = ["prefix", "none", "prefix", "some"]
    ended = [(step, AFTER_THE_END, loss) for loss in losses for step in reversed(STEPS)]
    during = [
        (step, change, loss)
        for step, changes in zip(STEPS, [7, 2, 4, 2, 100])
        for change in range(1, changes + 1)
        for loss in LOSSES
    ]
    for step, change, loss in _as_time_allows(rig, seconds / 3, ended, during):
        machine.tell("load")
        shutil.rmtree(others, ignore_errors=True)
        where, failure = _found(machine, others, step, change, loss)
        if failure and where:
            # No document promises that a step which was cut can be taken again.
            rig.note("stuck", step=step, where=where, loss=loss, said=failure)
            rig.counts[f"times that `{step}` could not be taken again"] += 1
        elif failure:
            rig.breaks(STAYS_DONE, f"keeping {loss} after `{step}`: {failure}")


def _found(machine, others, cut_step, change, loss):
    """Returns where the power went, unless that was after the step, and what failed then."""
    rig, where = machine.rig, None
    own, exchange, mail = machine.root / "validator", machine.root / "exchange", others / "exchange"
    mail.mkdir(parents=True)

    def words(step, member):
        folders = (own, exchange) if member == 0 else (others / f"m{member}", mail)
        peer, client = f"127.0.0.1:{PORT + 4 + member}", f"http://127.0.0.1:{PORT + member}"
        more = [f"m{member}", "--peer", peer, "--client", client] if step == "enrol" else []
        return ["found", step, *more, "--dir", folders[0], "--exchange", folders[1]]

    def hand(source, target):
        shutil.copytree(source, target, dirs_exist_ok=True, copy_function=shutil.copyfile)

    for step in STEPS:
        hand(mail, exchange)
        machine.tell("flush")
        if step == cut_step:
            machine.aim(change)
        machine.spawn(*words(step, 0))
        assert until(lambda: machine.hangs_at or machine.has_ended(), 60)
        if machine.hangs_at:
            where = machine.cut(loss)
            machine.spawn(*words(step, 0))
        machine.disarm()
        if machine.process.wait():
            return where, machine.last_words()
        hand(exchange, mail)
        if step == cut_step and not where:
            machine.cut(loss)
        for member in (1, 2, 3) if step != "finish" else ():
            rig.run(*words(step, member)).check_returncode()
    done = rig.run("fsck", "--config", own / "node.toml")
    return where, done.returncode and done.stdout + done.stderr
