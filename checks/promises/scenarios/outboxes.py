"""A gateway is started on an outbox that is wrong, damaged or full, or has lost it."""

import itertools
import json
import os
import signal
import threading
import time
from base64 import b64decode
from pathlib import Path
from uuid import uuid4

from outside import envelopes
from promises.harness import clients, payers
from promises.harness.disks import copy, flip
from promises.harness.processes import run, until
from promises.harness.world import NODES

PAID_KEYS = 20


def folders(world):
    """The folder is moved, damaged, empty, old, or in use elsewhere as a copy."""
    world.found()
    outbox = world.root / "moved"
    _move(world, outbox)
    _damage_the_index(world, outbox)
    _damage_the_records(world, outbox)
    # Each has a folder of its own, since a gateway may rightly distrust one that was copied.
    for case in "empty", "old", "twin":
        _pay_again_on_another_folder(world, case)
    clients.finish(world)


def _move(world, outbox):
    world.gateway("g", new=True)
    for it in range(PAID_KEYS):
        payers.pay_up(world, "g", f"k-{it}")
    world.kill("g", how=signal.SIGTERM)
    copy(world.root / "g", outbox)
    world.kill(*NODES)
    refusal = world.gateway("g", folder=outbox)
    world.expect("N24", "a start on a moved folder with no validator", refusal, None)
    world.expect("N24", "a paid key there", payers.ask(world, "g", "k-3"), "saved")
    world.start(*NODES)
    world.settle("a restart of all", "N2")
    world.expect("N24", "a new payment there", payers.pay_up(world, "g", "moved")[0], "saved")
    world.kill("g")


def _damage_the_index(world, outbox):
    index, backup = outbox / "index", world.root / "index"
    for number in range(2 * len(_files(index))):
        copy(index, backup)
        files, how = _files(index), ["emptied", "flipped"][number % 2]
        what = _harm(world, outbox, files[number // 2 % len(files)], how)
        refusal = world.gateway("g", folder=outbox, may_refuse=True)
        if world.expect("N29", f"a start on {what}", refusal or "it runs", "it runs"):
            _knows_its_keys(world, "N29", what, PAID_KEYS)
        else:
            copy(backup, index)


def _damage_the_records(world, outbox):
    # A key that is still pending is among those that it must not forget.
    world.gateway("g", folder=outbox)
    with world.paused(1, 2):
        payers.pay(world, "g", f"k-{PAID_KEYS}", timeout=1, under="N28")
        count = PAID_KEYS + (payers.ask(world, "g", f"k-{PAID_KEYS}") == "pending")
        world.kill("g")
    harmed = world.root / "harmed"
    records = [it for it in _files(outbox) if outbox / "index" not in it.parents]
    for file, how in itertools.product(records, ["emptied", "flipped", "deleted"]):
        copy(outbox, harmed)
        what = _harm(world, harmed, harmed / file.relative_to(outbox), how)
        # With the validators paused, this copy tells the log nothing that the next does not know.
        with world.paused(*NODES):
            if _starts_or_says_why(world, "N28", what, "g", harmed):
                _knows_its_keys(world, "N28", what, count, "pending", "refused", None)
    world.settle("the pauses")


def _pay_again_on_another_folder(world, case):
    folder, other = world.root / case, world.root / f"{case}-other"
    world.gateway("g", folder=folder, new=True)
    payers.pay_up(world, "g", f"before-{case}")
    world.kill("g")
    other.mkdir()
    if case != "empty":
        copy(folder, other)
    world.gateway("g", folder=folder)
    key = f"paid-and-retried-on-the-{case}-folder"

    def try_to_pay(gateway):
        payers.pay_up(world, gateway, key, under="N35", patience=15, may_fail=True)

    if case == "twin" and not world.calm:
        if _starts_or_says_why(world, "N35", "a copy", "twin", other, node=1):
            for gateway in "g", "twin":
                try_to_pay(gateway)
                clients.insist(world, 2, f"between-{gateway}", 20)
                time.sleep(2)
            world.dismiss("twin", "N35")
        # Either may stop once it learns of the other.
        world.dismiss("g", "N35")
        return
    payers.pay_up(world, "g", key, under="N35")
    world.kill("g")
    if _starts_or_says_why(
        world, "N35", f"the {case} folder", "g", folder if world.calm else other
    ):
        try_to_pay("g")
        world.dismiss("g", "N35")


def _files(folder):
    return [it for it in sorted(folder.rglob("*")) if it.is_file() and it.stat().st_size]


def _harm(world, outbox, file, how) -> str:
    # Not at the end, where it would pass for a torn tail.
    at = world.random.randrange(min(file.stat().st_size, 4000) // 2 + 1)
    ways = {"emptied": lambda: os.truncate(file, 0), "flipped": lambda: flip(file, at)}
    if not world.calm:
        ways.get(how, file.unlink)()
    return f"a folder whose {file.relative_to(outbox)} is {how}"


def _starts_or_says_why(world, promise, what, gateway, folder, node=0) -> bool:
    """Returns whether it runs."""
    if refusal := world.gateway(gateway, folder=folder, node=node, may_refuse=True):
        code, words = refusal
        says_why = code > 0 and bool(words)
        world.expect(promise, f"on {what} it exits with a reason: {refusal}", says_why, True)
    return not refusal


def _knows_its_keys(world, promise, what, count, *also_allowed):
    states = {payers.ask(world, "g", f"k-{it}", under=promise) for it in range(count)}
    wrong = sorted(map(str, states - {"saved", *also_allowed}))
    world.expect(promise, f"the keys of {what}", wrong, [])
    world.dismiss("g", promise)


def budget(world):
    """An outbox is filled to its budget, and then started with a clock that is 25 hours ahead."""
    world.found()
    key = "paid-before-the-clock-jumped"
    world.gateway("g", "--disk-mb", 64, new=True)
    payers.pay_up(world, "g", key, under="N26")

    _flood(world, "fill", 60)
    outcome, _ = payers.pay(world, "g", "too-many")
    world.expect("N26", "a new payment when it is full", outcome, "refused")
    outcome, _ = payers.pay(world, "g", key, under="N26")
    world.expect("N26", "a known key when it is full", outcome, "saved")
    records = [*world.root.glob("g/settled/*"), *world.root.glob("g/pending/*")]
    mb = sum(it.stat().st_size for it in records) / 1e6
    world.expect("N26", f"{mb:.0f} MB of records are within a quarter more than 64", mb <= 80, True)
    world.kill("g")

    clock = world.root / "clock_ahead.so"
    run("cc", "-shared", "-fPIC", "-o", clock, Path(__file__).with_name("clock_ahead.c"))
    ahead = None if world.calm else os.environ | {"LD_PRELOAD": str(clock)}
    if not world.gateway("g", "--disk-mb", 64, env=ahead, may_refuse=True):
        _flood(world, "more", 4)
        payers.pay(world, "g", key, under="N26")
        world.dismiss("g", "N26")
    clients.finish(world)


def _flood(world, prefix, seconds):
    """Pays until nothing has been saved for 3 s, or for `seconds` at most."""
    abandon = threading.Event()
    thread = world.go(payers.bulk, "g", prefix, 20_000, most=20_000, abandon=abandon)
    saved, changed_at = -1, world.now()

    def has_stopped():
        nonlocal saved, changed_at
        if (total := world.metric("g", 'settled_total{outcome="saved"}')) != saved:
            saved, changed_at = total, world.now()
        return world.now() > changed_at + 3

    until(has_stopped, seconds, 0.2)
    abandon.set()
    thread.join()


def lost_outbox(world):
    """The runbook of gateway.md is followed, and then each key must count exactly once (N28)."""
    lifetime, doubted = 700, [f"doubted-{it}" for it in range(60)]
    world.found()
    world.gateway("old", "--lifetime", lifetime, new=True)
    receipt = payers.pay_up(world, "old", "known")[1]["receipt"]
    own_topic = envelopes.decode(b64decode(receipt["transaction"])).topics[-1]
    for node in NODES:
        world.go(clients.submitter, node, "h", pause=0.02)

    def pay_and_hang_up(names):
        for name in names:
            payers.pay(world, "old", name, timeout=0.03, under="N28")

    # Some are saved, some wait in a validator that is cut off, and some never arrive.
    pay_and_hang_up(doubted[:20])
    with world.cut_off(0):
        pay_and_hang_up(doubted[20:40])
        world.fault("lose the outbox")
        world.kill("old")
        pay_and_hang_up(doubted[40:])
        world.gateway("new", node=1, new=True)
        first = _proven_slot(world, f"head-{uuid4()}")
        time.sleep(world.random.uniform(0, 10))
    for number in itertools.count():
        if _proven_slot(world, f"move-{number}") > first + lifetime:
            break

    paid = _counting_names(world, own_topic)
    assert paid & set(doubted), "no payment in doubt was made"
    for name in set(doubted) - paid:
        # Under a name of its own, since the envelope that has expired may be in the log too.
        payers.pay_up(world, "new", f"again-{name}", under="N28")
    world.settle("a cut")
    clients.insist(world, 0, "behind-all-that-waited", 30)
    counting = _counting_names(world)
    for name in doubted:
        times = (name in counting) + (f"again-{name}" in counting)
        world.expect("N28", f"after the runbook, {name} counts so often", times, 1)
    clients.finish(world)


def _proven_slot(world, name) -> int:
    world.note("submit", node=None, name=name, size=len(name), sent=world.now(), outcome=None)
    done = world.command("submit", name, "--json", "--cluster", world.cluster, "--node", 1)
    return json.loads(done.stdout)["slot"]


def _counting_names(world, topic: bytes | None = None) -> set[str]:
    done = world.command("read", "--current", "--json", "--cluster", world.cluster)
    assert done.returncode == 0, done.stderr
    entries = map(json.loads, done.stdout.splitlines())
    chosen = [it for it in entries if not topic or topic in map(_raw, it.get("topics", []))]
    return {b64decode(it["data"]).partition(b"|")[0].decode() for it in chosen}


def _raw(shown: str) -> bytes:
    """`tidelog read` prints what is not plain text in base64."""
    is_encoded = shown.startswith("base64:")
    return b64decode(shown.removeprefix("base64:")) if is_encoded else shown.encode()
