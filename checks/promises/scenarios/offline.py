"""A mirror and its shards fill a bucket amid faults. It is then read with every node off (N68)."""

import json
import os
import shutil
import socket
import time
from pathlib import Path

from promises.harness import clients, mirroring, periods
from promises.harness.bucket import AILMENTS, Bucket
from promises.harness.clocks import as_text, present
from promises.harness.disks import flip
from promises.harness.processes import until
from promises.harness.world import MIRRORS, PORT, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.archives import BUCKET_PORT
from promises.scenarios.members import start_load
from promises.scenarios.mirrors import Mirror
from promises.scenarios.shards import PASSING_FAULTS, Shards

KEEPER, SHARDS = MIRRORS[0], [11, 12]
OFFLINE_PORT = PORT + 60
FLAGS = "--offline", "--via", f"http://127.0.0.1:{OFFLINE_PORT}"
# Blocks that the mirror has missed are proven at 20 a second.
COMPLETE_WITHIN = 180
HARMED_COPIES = 12


def offline(world):
    bucket = Bucket(BUCKET_PORT)

    def give_bucket():
        for node in KEEPER, *SHARDS:
            with open(world.config(node), "a") as config:
                os.fchmod(config.fileno(), 0o600)
                config.write(bucket.settings(str(node)))

    first = present()
    mirroring.found(world, SMALL, dict.fromkeys(SHARDS, KEEPER), give_bucket)
    start_load(world, rate=200)
    world.go(Shards(world, KEEPER).upset, [*PASSING_FAULTS, Shards.wipe], (3, 10))
    world.go(Mirror(world, KEEPER).upset, [Mirror.kill, Mirror.wipe, Mirror.put_back], (8, 20))
    world.go(_ail, bucket)
    time.sleep(5)
    faults.in_turn(world, [faults.kill_all, handovers.new_keys])
    handed_over = periods.await_the_present(world, 0, "a handover")
    faults.in_turn(world, [faults.wipe, faults.stall])
    end = periods.await_the_present(world, 0, "the faults")
    log = clients.finish(world)

    def is_complete():
        time.sleep(3)
        return _serve(world, _download(world, bucket)) and _read(world, None, first, end)

    assert world.wait("N68", "the bucket to prove the whole log", is_complete, COMPLETE_WITHIN)
    world.kill(*world.nodes, *world.mirrors, *world.shards)
    _expect_all_to_work(world, log, first, end)
    for since in first, handed_over:
        is_made = periods.make_statement(world, world.random, "a", since, end, flags=FLAGS)
        world.expect("N68", "an offline statement is made", is_made, True)
    _harm_copies(world, bucket, first, end)


def _ail(world, dice, bucket):
    while not world.stopping.wait(dice.uniform(4, 12)):
        bucket.ailment = None if world.calm else dice.choice(AILMENTS)
        world.fault(f"the bucket is {bucket.ailment}")
        time.sleep(dice.uniform(1, 6))
        bucket.ailment = None


def _download(world, bucket) -> Path:
    """As `aws s3 sync` does."""
    shutil.rmtree(folder := world.root / "copy", ignore_errors=True)
    for key, body in bucket.objects.copy().items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(body)
    return folder


def _serve(world, folder: Path) -> bool:
    """Starts the offline mirror afresh. It may refuse a copy that is harmed."""
    if process := world.processes.pop("offline", None):
        process.kill()
        process.wait()
    words = ["mirror", "--offline", "--cluster", world.cluster]
    words += [f"--archive={folder / str(it)}" for it in (KEEPER, *SHARDS)]
    process = world.spawn("offline", world.tidelog, *words, f"--listen=127.0.0.1:{OFFLINE_PORT}")
    until(lambda: process.poll() is not None or _listens(), 60)
    return process.poll() is None


def _listens() -> bool:
    with socket.socket() as it:
        return it.connect_ex(("127.0.0.1", OFFLINE_PORT)) == 0


def _read(world, *period) -> bool:
    return periods.read_by_command(world, *period, flags=FLAGS, promises="N68")


def _expect_all_to_work(world, log, first: int, end: int):
    middle = world.random.randint(first, end - 1)
    for period in (None, first, end), ("a", first, end), ("b", middle, end):
        world.expect("N68", f"an offline read of {period} passes", _read(world, *period), True)
    is_read = _read(world, "a", first, present() + periods.MINUTE_MS)
    world.expect("N68", "a read of a period that ends after the archive passes", is_read, False)

    last = max(first_slot for first_slot, it in log.blocks.items() if it.time < end)
    paid = [it for it in log.rows if it.slot in log.marks and it.slot < last and not it.not_after]
    for it in world.random.sample(paid, 10):
        done = world.command("receipt", f"{it.slot}.{it.index}", "--cluster", world.cluster, *FLAGS)
        receipt = json.loads(done.stdout) if done.returncode == 0 else None
        what = f"an offline receipt of {it.slot}.{it.index} ({done.stderr[-200:]!r}) verifies"
        if world.expect("N68", what, bool(receipt and clients.verify(world, receipt)), True):
            account = log.marks[it.slot]["account"]
            world.note("receipt", receipt=receipt, account=account, slot=it.slot, index=it.index)


def _harm_copies(world, bucket, first: int, end: int):
    """A read may fail. All that it prints must be the log, and all of the period if it passes."""
    failures = 0
    for _ in range(HARMED_COPIES):
        folder = _download(world, bucket)
        files = sorted(it for it in folder.rglob("*") if it.is_file() and it.stat().st_size)
        path, harm = world.random.choice(files), world.random.choice(["delete", "halve", "flip"])
        world.fault(f"{harm} {path.relative_to(folder)}")
        if harm == "delete":
            path.unlink()
        elif harm == "halve":
            os.truncate(path, path.stat().st_size // 2)
        else:
            flip(path, world.random.randrange(path.stat().st_size))
        if _serve(world, folder) and not _read(world, None, first, end):
            failures += 1
            words = "read", "--cluster", world.cluster, "--json", "--until", as_text(end), *FLAGS
            entries = map(json.loads, world.command(*words).stdout.splitlines())
            clients.note_read(
                world, "offline", "a harmed copy", 0, clients.checksums(entries), None
            )
    assert failures, "no harm has hit what a read needs"
