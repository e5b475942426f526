"""Too few mirrors attest, so payees must check whole batches, and later go back to pages (N65)."""

import json
import time
from contextlib import ExitStack

from promises.harness import clients, mirroring, payers
from promises.harness.hiding_proxy import HidingProxy
from promises.harness.mirroring import name_of
from promises.harness.world import HEALS_WITHIN, MIRRORS, SMALL
from promises.scenarios import faults, handovers
from promises.scenarios.liars import PROXY_PORT
from promises.scenarios.members import start_load
from promises.scenarios.mirrors import await_read
from promises.scenarios.shards import Shards

SHARDED, WHOLE, HIDING = MIRRORS


def fallback(world):
    mirroring.found(world, SMALL, {11: SHARDED, 12: SHARDED})
    HidingProxy(world, PROXY_PORT + HIDING, HIDING)
    lied = world.cluster_with_ports("lied", {HIDING: PROXY_PORT + HIDING})
    start_load(world, rate=500)
    world.gateway("payee", key=None)
    world.go(clients.follower, ["payee"], "a")
    with open(followed := world.root / "followed", "w") as out:
        follow = "read", "--cluster", world.cluster, "--json", "--follow", "--topic", "a"
        world.spawn("follower", world.tidelog, *follow, stdout=out)
    time.sleep(5)

    # One honest mirror, one that is dead, and one that hides every payment.
    with _only(world, [SHARDED, HIDING], ["kill"]):
        slot = _pay(world, "beside-a-liar")
        await_read(world, "N65", lied, slot, "--mirror", name_of(HIDING))
    for survivor, kinds, meanwhile in [
        (WHOLE, ["kill", "pause"], lambda: faults.kill_all(world, None)),
        (SHARDED, ["pause", "cut"], lambda: Shards(world, SHARDED).wipe(world.random)),
        (HIDING, ["cut", "kill"], lambda: handovers.new_keys(world, world.nodes[0])),
    ]:
        with _only(world, [survivor], kinds):
            _await_payee(world, _pay(world, f"with-only-{survivor}"), reads_whole=not world.calm)
            if not world.calm:
                meanwhile()
            slot = _pay(world, f"later-with-only-{survivor}")
            _await_payee(world, slot, reads_whole=not world.calm)
            await_read(world, "N65", world.cluster, slot)
        assert mirroring.await_readiness(world, "their absence", *MIRRORS)
        _await_payee(world, last := _pay(world, f"after-only-{survivor}"), reads_whole=False)

    def printed() -> list[dict]:
        return [json.loads(it) for it in open(followed) if it.endswith("\n")]

    def has_followed():
        return any(it["slot"] > last for it in printed()[-1:])

    world.wait("N65", "`read --follow` to pass the last payment", has_followed, HEALS_WITHIN)
    clients.finish(world)
    world.kill("follower")
    # It may have been killed in the middle of a slot.
    clients.note_read(world, "library", "read --follow", 0, clients.checksums(printed())[:-1], "a")


def _only(world, survivors: list[int], kinds: list[str]) -> ExitStack:
    """Within this context the other mirrors are away, each in one of these ways."""
    absences, others = ExitStack(), [it for it in MIRRORS if it not in survivors]
    for mirror, kind in zip(others, kinds, strict=True):
        if not world.calm:
            world.fault(f"{kind} {mirror}")
            absences.enter_context(faults.away(world, mirror, kind))
    return absences


def _pay(world, name: str) -> int:
    outcome, answer = payers.pay_up(world, "g", name, under="N65")
    assert world.expect("N42", f"the payment {name}", outcome, "saved")
    return answer["slot"]


def _await_payee(world, slot: int, reads_whole: bool):
    def has_read():
        page = clients.read(world, "payee", slot, topic="a")
        says = world.metric("payee", "reading_whole_batches")
        return page and page["next"] > slot and says == reads_whole

    how = "whole batches" if reads_whole else "attested pages"
    world.wait("N65", f"a gateway to read slot {slot} from {how}", has_read, HEALS_WITHIN)
