"""Shows that this check can fail: with every sync a lie, power cuts alone must break promises."""

import signal
import time
from functools import partial

from promises.power.cluster import Cluster
from promises.power.machines import Gateway, start_steady_cluster
from promises.power.payer import Payer
from promises.power.rig import ACCEPTED, FINAL, FINISHES, NODES, ONCE, SAVED, status, until


def _must_have_seen(rig, promises):
    seen, rig.broken = rig.broken, {}
    rig.counts.update({f"seen broken, as it must be: {it}": len(seen[it]) for it in seen})
    rig.mishaps += [f"with no syncs, it saw no breach of {it}" for it in promises if it not in seen]


def no_syncs(rig, _):
    """The storm's clients and judge. All machines lose what they wrote, and then the gateways."""
    rig.skip_all_syncs()
    cluster = Cluster(rig)
    cluster.start(cluster.machines)
    assert until(lambda: all(status(node).get("state") == "voting" for node in NODES), 60)
    time.sleep(2)
    # What the first start has made is kept, so that all can start again.
    for it in cluster.machines:
        it.kill(signal.SIGSTOP)
    for it in cluster.machines:
        it.tell("flush")
    for it in cluster.machines:
        it.kill(signal.SIGCONT)

    cluster.start_clients()
    for victims in cluster.machines, cluster.gateways:
        cluster.saves_again()
        time.sleep(3)
        cluster.cut(victims, "none")
        cluster.start(victims)
    cluster.judge(patience=20)
    _must_have_seen(rig, [SAVED, ACCEPTED, FINISHES])


def lost_folder(rig, _):
    """A cut takes the whole folder of a gateway that keeps no key, so that its keys pay twice."""
    start_steady_cluster(rig, "--key-retention", "1s")
    rig.skip_all_syncs()
    gateway = Gateway(rig, 0, node=0)
    payer = Payer(rig, gateway, 100)
    keys = payer.new_keys(rig.dice, 50)
    for _ in range(2):
        gateway.start("--disk-mb", 64)
        assert gateway.serves(), gateway.last_words()
        payer.retry(keys)
        # Any retention takes two beats, and a third may have only just begun.
        time.sleep(35)
        # An empty folder reads the newest 32 batches in any case.
        for key in payer.new_keys(rig.dice, 40):
            assert until(partial(payer.post, key), 60), gateway.last_words()
        gateway.cut("none")
    payer.judge(rig.read(0))
    _must_have_seen(rig, [ONCE, FINAL])
