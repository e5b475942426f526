"""Long runs of overlapping faults, with four validators and with seven, whose ports serve TLS.

Gateways, exporters and the database fail all the while. `harsh.py` has the validators' faults.
"""

import re
import time

from promises.harness import clients
from promises.harness.world import SMALL
from promises.scenarios import firms, harsh
from promises.scenarios.export import racing_exporters
from promises.scenarios.harsh import goes_on

# A validator does not listen to a liar that it has caught for so long.
IGNORED_SECONDS = 20
LIES = ["Equivocate", "Withhold", "BadChunks", "Stall", "Flood", "CheatClients"]
LIES += [{"Censor": {"victims": [0]}}]
LIES += [{it: {"batches_per_s": 10, "batch_bytes": 20_000}} for it in ("Miscode", "BadEncoding")]
LIES += ["Replay"]
# The lies that a liar tells by its own clock. The others need an occasion, and beside these may
# never get one: its clients are refused and its peers ignore it, so it has nothing to fork.
UNPROMPTED_LIES = ["flood", "miscode", "bad-encoding"]
# How often liars begin anew with all lies at once, if the first has met no occasion.
OCCASIONS = 5
# The faults are dealt out among so many scenarios of each size, which can run side by side.
PARTS = 3


def ordeal(world, n: int, part: int):
    """The seed deals out every fault once, and this is one hand."""
    _begin(world, n, clients_at=range(n))
    for fault in world.dice_of_the_run(n).sample(harsh.ALL, len(harsh.ALL))[part::PARTS]:
        if not world.calm:
            world.fault(fault.__name__)
            fault(world)
        if not world.settle(fault.__name__):
            break
        goes_on(world, seconds=1)
    _end(world)


def lies(world, n: int):
    """Up to f validators tell each lie alone, and then all while others crash or lose disks."""
    liars = list(range(n))[-((n - 1) // 3) :]
    _begin(world, n, clients_at=range(liars[0]))
    world.note("miscoding")
    world.make_liar(first := liars[0])
    # These come first, since a liar that has been caught is ignored for a while.
    _tell(world, [first], [{"Squat": {"batch_bytes": 200_000, "bare_quorum": True}}])
    if world.f > 1:
        # Its certificates come to light only when all their honest voters have new disks.
        harsh.in_turn(world, harsh.some(world, n - 1), harsh.empty_disk)
    _tell(world, [first], ["Reveal"])
    _tell(world, [first], ["Replay"])
    world.tell_lies(first)
    goes_on(world, seconds=IGNORED_SECONDS)
    if world.f > 1:
        world.tell_lies(first, *LIES)
        for how in harsh.empty_disk, harsh.pass_off_backup:
            harsh.spoil(world, harsh.back_up(world, harsh.some(world, world.f - 1)), how)
            world.settle("a spoilt disk beside a liar")
    for node in liars[1:]:
        world.make_liar(node)
    for told in [[lie] for lie in LIES] + [LIES]:
        _tell(world, liars, told)
    for count in 1, world.f + 1, n - world.f:
        world.restart(*harsh.some(world, count))
        goes_on(world, seconds=2)
    # They stay silent for good, so the honest ones must finish without them.
    world.kill(*liars)
    _end(world)


def too_much(world):
    """Every disk goes back in time at once. No log can bear that, so the judge must say so."""
    world.found(SMALL)
    for node in world.nodes:
        world.go(clients.submitter, node, "h")
    harsh.spoil(world, harsh.back_up(world, world.nodes), harsh.pass_off_backup)
    clients.finish(world)


def _begin(world, n, clients_at):
    world.nodes = range(n)
    # The memory is what is ample for this load, and the most that strangers and one client may add.
    world.found(SMALL + world.use_tls("hog"), port_mb=700)
    # The third is at home with a validator that may lie, and the last may turn to no other.
    terms = {
        "g0": ([], [0]),
        "g1": (["--deadline", "3s"], range(3)),
        "g2": ([], [n - 1]),
        harsh.PINNED: (["--deadline", "1s", "--via"], range(3)),
    }
    for name, (flags, homes) in terms.items():
        world.go(firms.Gateway(world, name, *flags, homes=homes).upset, firms.FAULTS)
    firms.start_applications(world, list(terms), rate=100, each=10, forges_at=clients_at)
    world.go(racing_exporters)
    for node in clients_at:
        world.go(clients.streamer, node, f"s{node}", each=33, size=250)
        for prefix in "hijk":
            world.go(clients.submitter, node, prefix)
        world.go(clients.reader, [node])


def _end(world):
    clients.finish(world)
    world.kill(*world.honest)
    for node in set(world.honest) - world.flipped:
        world.expect_fsck("N11", node, "sound disk", 0)


def _tell(world, liars: list[int], lies: list):
    """The log must go on. The premise is that the first lie is told, and all that need no occasion."""

    def told(name: str) -> int:
        return sum(world.lies_told(node)[name] for node in liars)

    def order(*lies):
        for node in liars:
            world.tell_lies(node, *lies)

    first = _name_of(lies[0])
    awaited = [first] if len(lies) == 1 else [first, *UNPROMPTED_LIES]
    before = {name: told(name) for name in awaited}
    order(*lies)
    goes_on(world, seconds=3)
    if world.calm:
        return
    if "CheatClients" in lies:
        harsh.gateways_go_on(world)
    # Liars that are ignored have nothing to equivocate with, so they begin anew once they are heard.
    for _ in range(OCCASIONS if len(lies) > 1 else 0):
        if told(first) > before[first]:
            break
        order()
        goes_on(world, seconds=IGNORED_SECONDS)
        order(*lies)
        goes_on(world, seconds=3)
    end = world.now() + harsh.WITHIN
    while untold := [name for name in awaited if told(name) <= before[name]]:
        if world.now() > end:
            return world.note("mishap", why=f"nobody has told the lies {untold}")
        time.sleep(0.2)


def _name_of(lie: str | dict) -> str:
    """What a liar calls it in its counts."""
    [name] = [lie] if isinstance(lie, str) else lie
    return re.sub(r"\B([A-Z])", r"-\1", name).lower()
