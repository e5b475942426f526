"""Makes mirrors by the steps of docs/mirrors.md, and watches them."""

import threading
import time

from promises.harness.processes import run
from promises.harness.world import AGREE, HEALS_WITHIN, MIRRORS, PEER_PORT, PORT
from promises.wire import call


def name_of(mirror: int) -> str:
    return f"mirror-{mirror}"


def found(world, settings=""):
    """Starts a cluster with three mirrors and `agree`, in which no validator ever downloads."""

    def list_mirrors():
        for it in MIRRORS:
            set_mirrors(world, "--add", enrol(world, it))
        set_mirrors(world, "--agree", AGREE)

    world.found(settings, before_start=list_mirrors)
    world.start(*MIRRORS)
    assert await_readiness(world, "the founding", *MIRRORS)


def enrol(world, mirror: int):
    """Returns the file by which it is listed."""
    exchange = world.root / "exchange"
    words = ["found", "mirror", name_of(mirror), "--id", mirror, "--cluster", world.cluster]
    words += ["--dir", world.config(mirror).parent, "--exchange", exchange]
    words += ["--peer", f"127.0.0.1:{PEER_PORT + mirror}"]
    run(world.tidelog, *words, "--client", world.url(mirror))
    world.connect_mirror(mirror)
    watch(world, mirror)
    return exchange / f"{name_of(mirror)}.mirror"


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
