"""A validator's disk and its archive are lost apart, its bucket ails, or its witness."""

import os
import re
import subprocess
import time
from functools import partial

from promises.harness import clients
from promises.harness.bucket import AILMENTS, Bucket
from promises.harness.disks import copy, empty, slots_of_pack
from promises.harness.processes import until
from promises.harness.world import HEALS_WITHIN, NODES, PORT, SMALL, is_cue
from promises.scenarios import faults
from promises.scenarios.chunks import chunks_of, expect_pairs_to_serve

BUCKET_PORT = PORT + 40
PACK_HARMS = ["unreadable", "deleted", "halved", "zeroed"]


def lost_archive(world):
    """One validator starts with an empty archive, and after its cue another with an older one."""
    world.found(SMALL)
    emptied, outdated = world.random.sample(range(3), 2)
    backup = world.root / "backup"
    first = clients.pour(world, 3, "first", 30)["first-10"]
    # It may lag behind the pour, and has no archive at all until it first thins its log.
    thinned = world.data(outdated) / "archive/log"
    assert until(lambda: any(thinned.rglob("*-*-*")), HEALS_WITHIN) is not None, "it has no pack"
    world.kill(outdated)
    copy(world.data(outdated) / "archive", backup)
    world.start(outdated)
    # An owner keeps up to 80 MB of its newest batches, so these two are then only in archives.
    second = clients.pour(world, 3, "second", 120)["second-50"]
    world.settle("the load")

    for node, slot, how in (emptied, first, "an empty"), (outdated, second, "an older"):
        assert chunks_of(world, node, [slot], []) == "there", "the control failed"
        if not world.calm:
            world.fault(f"give {node} {how} archive")
            world.kill(node)
            world.spoil(node)
            archive = world.data(node) / "archive"
            if node == emptied:
                empty(archive)
            else:
                copy(backup, archive)
            world.start(node)
        if not world.settle(f"a start with {how} archive"):
            break
        what = f"validator {node} gave the cue with {how} archive, and its chunk of slot {slot} is"
        world.expect("N1", what, chunks_of(world, node, [slot], []) or "gone", "there")
    clients.finish(world)


def kept_bucket(world):
    """Validator 0 loses its disk and keeps its bucket (N8)."""
    bucket = Bucket(BUCKET_PORT)

    def is_served(slot, timeout=3):
        page = clients.read(world, 3, slot, 1, timeout=timeout)
        return bool(page) and page["next"] > slot

    def is_served_soon(slot):
        return until(lambda: is_served(slot), 30) is not None

    world.found(SMALL, before_start=lambda: _give(world, bucket))
    slots = clients.pour(world, 1, "old", 120)
    world.settle("the load")
    time.sleep(3)
    names = [key.rpartition("/")[2] for key in list(bucket.objects) if key.count("-") >= 2]
    archived = {slot for name in names for slot in slots_of_pack(name)}
    control, wanted = slots["old-10"], slots["old-100"]

    # With 1 and 2 dead, validator 3 needs the chunk of 0, which 0 cannot restore from anybody.
    world.kill(1, 2)
    assert is_served_soon(control) and {control, wanted} <= archived, "the control failed"
    world.fault("wipe 0")
    world.kill(0)
    if not world.calm:
        world.spoil(0)
        empty(world.data(0))
    assert not is_served(wanted, timeout=4), "validator 3 needs nobody"
    world.start(0)
    world.expect("N8", "a kept archive serves at once", is_served_soon(wanted), True)

    world.start(1, 2)
    world.settle("a wipe", "N8")
    kept_mb = sum(slot in archived for slot in slots.values()) * clients.POURED_BYTES / 1e6
    fetched_mb = _bytes_received(world.processes[0].pid) / 1e6
    story = f"of 120 MB the bucket had {kept_mb:.0f}, and {fetched_mb:.0f} came before the cue"
    world.expect("N8", f"{story}, which spares half of those", fetched_mb < 120 - kept_mb / 2, True)
    clients.finish(world)


def witness(world):
    """All stop, and one comes back alone on an old disk that passes for the newest (N38)."""
    folder = world.root / "witness"
    folder.mkdir()
    world.found(f'[witness]\nfolder = "{folder}"\n')
    for node in NODES:
        world.go(clients.submitter, node, "h")

    def recovers(node):
        """Alone, one that trusted its disk would say "starting", and wait for its peers."""
        return world.status(node).get("state") == "recovering"

    for node in [] if world.calm else world.random.sample(NODES, 4):
        others = [it for it in NODES if it != node]
        world.fault(f"put the disk of {node} back, and kill all")
        faults.put_back(world, node)
        world.kill(*others)
        world.command("node", "--config", world.config(node), "--moved")
        world.start(node)
        world.wait("N38", "a recovery on an old disk", partial(recovers, node), 30)
        world.start(*others)
        if not world.settle("an old disk", "G10 N38"):
            break

    # A witness that is lost or old vouches for nothing, so all four wait for their operators.
    backup = world.root / "old-witness"

    def is_backed_up():
        """Each write renames a note, which `cp` may have listed just before."""
        try:
            copy(folder, backup)
        except subprocess.CalledProcessError:
            return False
        return True

    assert until(is_backed_up, 30) is not None, "the witness could not be copied"
    for harm in [] if world.calm else [partial(copy, backup), empty]:
        time.sleep(3)
        world.fault("kill all, and harm their witness")
        world.kill(*NODES)
        harm(folder)
        world.start(*NODES)
        for node in NODES:
            world.wait("N38", "a wait beside a lost witness", partial(recovers, node), 30)
        world.kill(*NODES)
        for node in NODES:
            world.command("node", "--config", world.config(node), "--moved")
        world.start(*NODES)
        world.settle("harm to every witness", "N38")
    clients.finish(world)


def ailing_bucket(world):
    """Validator 0's bucket ails in each way under load, and 0 is killed amid some of them (N7)."""
    bucket = Bucket(BUCKET_PORT)
    world.found(SMALL, before_start=lambda: _give(world, bucket))
    for node in NODES:
        world.go(clients.submitter, node, "h")
        world.go(clients.reader, [node])

    def says_so():
        return "archive" in world.status(0).get("detail", "")

    for ailment in [] if world.calm else world.random.sample(AILMENTS, len(AILMENTS)):
        world.fault(f"the bucket is {ailment}")
        bucket.ailment = ailment
        clients.pour(world, 1, ailment, 25)
        if ailment in ("down", "full", "mute"):
            world.wait("N7", f"`status` to report a bucket that is {ailment}", says_so, 60)
        if world.random.random() < 0.5:
            world.restart(0)
        time.sleep(3)
        bucket.ailment = None
        if not world.settle(f"a bucket that was {ailment}", "N7"):
            break
    world.join()
    expect_pairs_to_serve(world, "N7")
    clients.finish(world)
    world.kill(0)
    world.expect_fsck("N7", 0, "disk and bucket", 0)


def harmed_packs(world):
    """Packs in validator 0's bucket are harmed or unreadable, also those that hold its repairs."""
    bucket = Bucket(BUCKET_PORT)
    world.found(SMALL, before_start=lambda: _give(world, bucket))
    clients.pour(world, 1, "old", 110)
    for node in NODES:
        world.go(clients.submitter, node, "h", size=5000)
        world.go(clients.reader, [node])
    untouched = set(bucket.objects)
    for turn, how in enumerate([] if world.calm else world.random.sample(PACK_HARMS, 4)):
        packs = sorted(it for it in list(bucket.objects) if "/log/" in it and it.count("-") >= 2)
        newer = [it for it in packs if it not in untouched]
        victims = {*world.random.sample(packs, 2), *world.random.sample(newer, min(1, len(newer)))}
        world.fault(f"{sorted(victims)} are {how}")
        world.spoil(0)
        for key in victims:
            _harm_pack(bucket, key, how)
        # Its first pass reads them all.
        world.restart(0)
        clients.pour(world, 1, f"t{turn}", 8)
        if world.random.random() < 0.5:
            world.restart(0)
        # G10 leaves out files that stay unreadable. Each may make the cue a minute later.
        if how == "unreadable":
            until(lambda: (it := world.status(0)) and is_cue(it), 60 * len(victims), 1)
        if not world.settle(f"packs that are {how}", "G10 N7"):
            break
        # An operator deletes those once the cue is back.
        bucket.delete(list(bucket.unreadable))
        bucket.unreadable.clear()
    world.join()
    expect_pairs_to_serve(world, "N1 N7")
    clients.finish(world)


def _harm_pack(bucket, key: str, how: str):
    sound = bucket.objects.get(key, b"")
    half = len(sound) // 2
    if how == "unreadable":
        bucket.unreadable.add(key)
    elif how == "deleted":
        bucket.objects.pop(key, None)
    elif how == "halved":
        bucket.objects[key] = sound[:half]
    else:
        bucket.objects[key] = sound[:half] + bytes(100) + sound[half + 100 :]


def _give(world, bucket):
    with open(world.config(0), "a") as config:
        os.fchmod(config.fileno(), 0o600)
        config.write(bucket.settings())


def _bytes_received(pid: int) -> int:
    """What a process has got on its open connections, but for those to the bucket."""
    listing = subprocess.run(["ss", "-tinpH"], capture_output=True, text=True).stdout
    sockets = re.split(r"\n(?=\S)", listing)
    its_own = "".join(it for it in sockets if f"pid={pid}," in it and f":{BUCKET_PORT} " not in it)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", its_own)))
