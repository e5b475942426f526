"""A cluster under load, with the power cut again and again."""

import shutil
import time

from promises.power.cluster import HEALS_WITHIN, Cluster
from promises.power.rig import HANDS_OVER, NODES, Stuck, status, until

# Words in the descriptions of the changes that are aimed at.
VALIDATOR_AIMS = ["archive/log", "archive/spilled", "archive", "catalogue", "log/index"]
VALIDATOR_AIMS += ["log/tree", "draft", "remove", "mkdir", "create"]
GATEWAY_AIMS = [
    "/keys/",
    "/keys/",
    "/links/",
    "/journal/",
    "/batches/",
    "draft",
    "remove",
    "create",
]
FREQUENT_AIMS = {"/keys/", "/links/", "/journal/", "/batches/", "archive"}


def storm(rig, seconds):
    """Strikes one, several and all, also as they start and as one recovers from an empty disk."""
    cluster, dice = Cluster(rig), rig.dice
    away, back_at, has_wiped = [], 0, False
    cluster.start_clients()
    cluster.start(cluster.machines, chance=0.85)
    cluster.saves_again()
    _operate(rig, *_approved_charter(cluster))
    while rig.now() < seconds:
        cluster.saves_again()
        targets = cluster.running()
        if rig.now() % 40 < 18:
            # A lull for the validators. Without it, gateways would only ever resend.
            cluster.start(away)
            away, targets, since = [], cluster.gateways, rig.now()
            until(lambda: max(it.caught_up_to for it in cluster.payers) > since, 4)

        victims = _strike(cluster, targets)
        validators = [it for it in victims if it in cluster.validators]
        if validators and dice.random() < 0.4:
            dice.choice(validators).fsck(is_settled=False)
        if cluster.validators[2] in victims and dice.random() < 0.3:
            cluster.validators[2].vote_only ^= True

        is_late = rig.now() > seconds - 15
        if rig.now() > back_at or is_late:
            victims, away = victims + away, []
        if is_late and validators and not has_wiped:
            wiped, has_wiped = dice.choice(validators), True
            _wipe(cluster, wiped, [it for it in victims if it is not wiped])
            victims = [wiped]
        elif validators and not away and not is_late and dice.random() < 0.25:
            # While one is away, nothing is released, and the others spill.
            away, back_at = [dice.choice(validators)], rig.now() + dice.uniform(5, 20)
        cluster.start([it for it in victims if it not in away], chance=0.35)

    cluster.saves_again()
    cluster.validators[2].vote_only = False
    cluster.cut(cluster.running(), "none")
    cluster.start(cluster.machines)
    cluster.judge()


def _strike(cluster, targets):
    """Waits until a disk is at the change aimed at, and cuts it alone, with some, or with all."""
    dice = cluster.dice
    for it in targets:
        aim = dice.choice(GATEWAY_AIMS if it in cluster.gateways else VALIDATOR_AIMS)
        if dice.random() < 0.7:
            it.aim(dice.randint(1, 12 if aim in FREQUENT_AIMS else 4), aim)
    until(lambda: any(it.hangs_at for it in targets), dice.choice([0.2, 2, 3]))
    for it in targets:
        it.disarm()
    first = [it for it in targets if it.hangs_at] or [dice.choice(targets)]
    others = dice.sample(targets, min(len(targets), dice.choice([0, 0, 1, 2, 3, 6, 6, 6])))
    victims = [it for it in targets if it in first + others]
    # Syncs hang for a moment first, so that whatever does not wait for its sync gets out.
    for it in victims:
        if not it.hangs_at:
            it.aim(dice.randint(1, 3), "sync")
    time.sleep(dice.choice([0, 0.03, 0.1, 0.3]))
    cluster.cut(victims)
    whom = "one" if len(victims) == 1 else "several" if cluster.running() else "all"
    cluster.rig.counts[f"strikes at {whom}"] += 1
    return victims


def _wipe(cluster, validator, others):
    """The one faulty validator loses its disk, and then its power as it recovers."""
    validator.was_wiped = validator.may_restore = True
    shutil.rmtree(validator.root / "data")
    validator.tell("flush")
    accepted = list(cluster.accepted.items())
    cluster.accepted = {it: node for it, node in accepted if node != validator.node}
    cluster.rig.note("wiped", machine=validator.name)
    cluster.start(others)
    for _ in range(6):
        validator.aim(cluster.dice.randint(1, 150))
        validator.start()
        until(lambda: validator.hangs_at, 2)
        cluster.cut([validator])
        cluster.rig.counts["cuts in a recovery"] += 1


def handovers(rig, seconds):
    """Charters pass one after another, and in each handover some or all lose their power."""
    cluster, dice = Cluster(rig), rig.dice
    cluster.start_clients()
    cluster.start(cluster.machines)
    while rig.now() < seconds:
        cluster.saves_again()
        submit = _approved_charter(cluster)
        victims = dice.sample(cluster.machines, dice.choice([1, 2, 6, 6]))
        for it in victims:
            it.aim(*dice.choice([(dice.randint(1, 4), "handovers"), (dice.randint(1, 400), "")]))
        rig.run(*submit, timeout=dice.uniform(0.2, 2))
        cluster.cut(victims)
        cluster.start(victims, chance=0.35)
        _operate(rig, *submit)
        rig.counts["handovers"] += 1
    cluster.cut(cluster.running(), "none")
    cluster.start(cluster.machines)
    cluster.judge()


def _operate(rig, *words) -> str:
    if (done := rig.run(*words)).returncode:
        raise Stuck(HANDS_OVER, f"{words[:2]}: {done.stderr[-400:]}")
    return done.stdout.strip()


def _approved_charter(cluster) -> list:
    """Returns the command that submits it. Every other one gives validator 1 new keys.

    From the first one on, the second gateway may forget its keys at once.
    """
    rig, changes, epoch = cluster.rig, ["--key-retention", "1=1s"], cluster.rig.counts["handovers"]
    if not until(lambda: all(status(it).get("epoch") == epoch for it in NODES), HEALS_WITHIN):
        raise Stuck(HANDS_OVER, f"not all enter epoch {epoch}")
    charter, approvals = rig.folder / "next.charter", rig.folder / f"approvals-{epoch}"
    if epoch % 2:
        cluster.validators[1].may_restore = True
        file = _operate(rig, "charter", "rotate", "--config", rig.config(1), "--out", rig.folder)
        changes = ["--seat", f"1={file}"]
    charter.write_text(_operate(rig, "charter", "draft", "--cluster", rig.cluster, *changes))
    for node in NODES:
        _operate(
            rig, "charter", "approve", charter, "--config", rig.config(node), "--out", approvals
        )
    return ["charter", "submit", charter, approvals, "--cluster", rig.cluster]


def first_archive(rig, _):
    """A validator is killed as it makes its archive's folders, goes on to thin, and loses power."""
    cluster = Cluster(rig)
    cluster.start(cluster.validators)
    victim, lines = cluster.validators[1], rig.folder / "lines"
    victim.aim(1, "mkdir /archive/log")
    for _ in range(60):
        lines.write_text("".join(rig.dice.randbytes(50_000).hex() + "\n" for _ in range(10)))
        rig.run(
            "submit", "--cluster", rig.cluster, "--node", 0, "--lines", lines
        ).check_returncode()
        if change := victim.hangs_at:
            cluster.cut([victim], "all")
            if change.startswith("mkdir"):
                victim.aim(1, "syncdir /data/archive")
            victim.start()
        elif rig.counts["kills"] == 2 and len([*victim.root.glob("data/archive/log/*/*/*")]) > 5:
            break
    cluster.cut(cluster.validators, "none")
    victim.fsck(is_settled=False)
