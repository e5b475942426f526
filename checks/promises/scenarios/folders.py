"""A gateway is started on a folder that is moved, damaged or full, or has lost it."""

import itertools
import os
import signal
import threading
import time
from pathlib import Path

from promises.harness import clients, payers
from promises.harness.disks import copy, empty, flip
from promises.harness.processes import run, until
from promises.harness.world import NODES

PAID_KEYS = [f"k-{it}" for it in range(20)]
# With the least budget, a few megabytes make several segments and runs of the index.
BUDGET_MB = 64
SMALL = "--disk-mb", BUDGET_MB


def folders(world):
    """The folder is moved, and then each of its files is damaged in each way."""
    world.found()
    folder = world.root / "moved"
    _move(world, folder)
    _damage_each_file(world, folder)
    clients.finish(world)


def _move(world, folder):
    world.gateway("g", *SMALL)
    for at, key in enumerate(PAID_KEYS):
        payers.pay_up(world, "g", key)
        payers.pay_up(world, "g", f"large-{at}", size=150_000)
    world.kill("g", how=signal.SIGTERM)
    copy(world.root / "g", folder)
    world.kill(*NODES)
    refusal = world.gateway("g", *SMALL, folder=folder)
    world.expect("N24", "a start on a moved folder with no validator", refusal, None)
    world.expect("N24", "a paid key there", payers.ask(world, "g", "k-3"), "saved")
    world.start(*NODES)
    world.settle("a restart of all", "N2")
    world.expect("N24", "a new payment there", payers.pay_up(world, "g", "moved")[0], "saved")


def _damage_each_file(world, folder):
    # A key that is still pending is among those that it must pay only once.
    with world.paused(1, 2):
        payers.pay(world, "g", "in-doubt", timeout=1, under="N28")
        world.kill("g")
    harmed, files = world.root / "harmed", _files(folder)
    assert any(it.parent.name == "keys" for it in files), "it has no index"
    for turn, (file, how) in enumerate(itertools.product(files, ["emptied", "flipped", "deleted"])):
        promise = "N29" if file.parent.name == "keys" else "N28"
        world.spoil_folder("g")
        copy(folder, harmed)
        what = _harm(world, harmed, harmed / file.relative_to(folder), how)
        refusal = world.gateway("g", *SMALL, folder=harmed, may_refuse=True)
        if world.expect(promise, f"a start on {what}", refusal or "it runs", "it runs"):
            keys = [*PAID_KEYS, "in-doubt", f"new-{turn}"]
            got = {payers.pay_up(world, "g", key, under=promise)[0] for key in keys}
            world.expect(promise, f"the keys of {what}", sorted(map(str, got)), ["saved"])
            world.kill("g")


def _files(folder):
    return [it for it in sorted(folder.rglob("*")) if it.is_file() and it.stat().st_size]


def _harm(world, folder, file, how) -> str:
    at = world.random.randrange(file.stat().st_size)
    ways = {"emptied": lambda: os.truncate(file, 0), "flipped": lambda: flip(file, at)}
    if not world.calm:
        ways.get(how, file.unlink)()
    return f"a folder whose {file.relative_to(folder)} is {how}"


def budget(world):
    """A folder is filled to its budget, and then started with a clock that is 25 hours ahead."""
    world.found()
    key = "paid-before-the-clock-jumped"
    world.gateway("g", *SMALL)
    payers.pay_up(world, "g", key, under="N26")

    _flood(world, "fill", 240)
    outcome, _ = payers.pay(world, "g", "too-many")
    world.expect("N26", "a new payment when it is full", outcome, "refused")
    outcome, _ = payers.pay(world, "g", key, under="N26")
    world.expect("N26", "a known key when it is full", outcome, "saved")
    mb = sum(it.stat().st_size for it in _files(world.root / "g")) / 1e6
    world.expect("N26", f"its {mb:.0f} MB are within the budget", mb <= BUDGET_MB, True)
    world.kill("g")

    clock = world.root / "clock_ahead.so"
    run("cc", "-shared", "-fPIC", "-o", clock, Path(__file__).with_name("clock_ahead.c"))
    ahead = None if world.calm else os.environ | {"LD_PRELOAD": str(clock)}
    world.gateway("g", *SMALL, env=ahead)
    _flood(world, "more", 4)
    outcome, _ = payers.pay(world, "g", key, under="N26")
    world.expect("N26", "a known key with a clock that is ahead", outcome, "saved")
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


def lost_folder(world):
    """A folder is lost with keys in doubt, which are then retried at an empty one (N28, N35)."""
    doubted = [f"doubted-{it}" for it in range(60)]
    world.found()
    world.gateway("g", "--via")
    payers.pay_up(world, "g", "known")
    for node in NODES:
        world.go(clients.submitter, node, "h", pause=0.02)

    def pay_and_hang_up(names):
        for name in names:
            payers.pay(world, "g", name, timeout=0.03, under="N28")

    def retry(names):
        for name in names:
            outcome, _ = payers.pay_up(world, "g", name, under="N28 N35")
            world.expect("N28 N35", f"{name} at the empty folder", outcome, "saved")

    # Some are saved, some wait in a validator that is cut off, and some never arrive.
    pay_and_hang_up(doubted[:20])
    with world.cut_off(0):
        pay_and_hang_up(doubted[20:40])
        world.fault("lose the folder")
        world.kill("g")
        pay_and_hang_up(doubted[40:])
        world.spoil_folder("g")
        empty(world.root / "g")
        world.gateway("g", node=1)
        retry(doubted[::2])
        time.sleep(world.random.uniform(0, 10))
    world.settle("a cut")
    retry(["known", *doubted])
    clients.finish(world)
