"""Makes mirrors by the steps of docs/mirrors.md, and watches them."""

import re
import threading
import time
import tomllib

from nacl.signing import SigningKey

from promises.harness.processes import run
from promises.harness.world import AGREE, HEALS_WITHIN, MIRRORS, PEER_PORT, PORT
from promises.wire import call


def name_of(mirror: int) -> str:
    return f"mirror-{mirror}"


def found(world, settings="", shards=(), before_start=lambda: None):
    """Starts a cluster with three mirrors and `agree`, in which no validator ever downloads.

    `shards` has the id of its mirror by each shard's id.
    """

    def list_mirrors():
        for it in MIRRORS:
            set_mirrors(world, "--add", enrol(world, it))
        set_mirrors(world, "--agree", AGREE)
        for shard, mirror in dict(shards).items():
            _list_shard(world, shard, mirror)
        before_start()

    world.found(settings, before_start=list_mirrors)
    world.start(*MIRRORS, *world.shards)
    assert await_readiness(world, "the founding", *MIRRORS)


def enrol(world, mirror: int):
    """Returns the file by which it is listed."""
    file = _make_folder(world, mirror)
    world.connect_mirror(mirror)
    watch(world, mirror)
    return file


def _make_folder(world, node: int):
    exchange = world.root / "exchange"
    words = ["found", "mirror", name_of(node), "--id", node, "--cluster", world.cluster]
    words += ["--dir", world.config(node).parent, "--exchange", exchange]
    words += ["--peer", f"127.0.0.1:{PEER_PORT + node}"]
    run(world.tidelog, *words, "--client", world.url(node))
    return exchange / f"{name_of(node)}.mirror"


def _list_shard(world, shard: int, mirror: int):
    """No command does this before the first charter, so the table is written by hand."""
    _make_folder(world, shard)
    world.connect_mirror(shard, shard_of=mirror)
    secret = tomllib.loads(world.config(shard).with_name("node.key").read_text())["mirror"]
    table = f"""
[[mirror.shard]]
id = {shard}
name = "{name_of(shard)}"
peer = "127.0.0.1:{PEER_PORT + shard}"
client = "{world.url(shard)}"
signing_key = "{bytes(SigningKey(bytes.fromhex(secret)).verify_key).hex()}"
"""
    # It goes below its mirror's table and that mirror's earlier shards.
    above = rf"(?ms)^\[\[mirror]]\nid = {mirror}\n.*?(?=^\[(?!\[mirror\.shard)|\Z)"
    world.cluster.write_text(re.sub(above, lambda it: it[0] + table, world.cluster.read_text()))


def set_mirrors(world, *flags):
    run(world.tidelog, "found", "set-mirrors", world.cluster, *flags)


def is_ready(mirror: int) -> bool:
    return call(PORT + mirror, "/readyz", timeout=2)[0] == 200


def await_readiness(world, after: str, *mirrors: int, promises="N41") -> bool:
    what = f"the mirrors {mirrors} to be ready after {after}"
    return world.wait(promises, what, lambda: all(map(is_ready, mirrors)), HEALS_WITHIN)


def watch(world, mirror: int):
    threading.Thread(target=_watch, args=[world, mirror], daemon=True).start()


def _watch(world, mirror: int):
    while True:
        sent, was_ready = world.now(), is_ready(mirror)
        if (status := world.status(mirror)) and mirror not in world.liars:
            facts = {key: status[key] for key in ("state", "detail", "ordered", "retrieved")}
            world.note("mirror", node=mirror, sent=sent, is_ready=was_ready, **facts)
        time.sleep(0.1)
