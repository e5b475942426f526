"""Four validators and some gateways are mistreated, while clients write a record for the judge.

A scenario is a function of the `World`. If `world.calm` is set, it leaves its faults out.
"""

import os
import subprocess
import sys
import tempfile
import time

from promises import APART
from promises.scenarios import (
    archives,
    damage,
    export,
    failover,
    files,
    founding,
    keys,
    liars,
    mixed,
    moments,
    operators,
    outboxes,
    strangers,
    turns,
)
from promises.verdict import Verdict

# The heavy scenarios share one queue, so that they do not slow each other.
_STAGES = [
    [
        [mixed.mixed, strangers.doors, keys.keys],
        [failover.hung_home, failover.dead_home, failover.restart, outboxes.budget],
        [
            damage.spilled,
            damage.evict,
            damage.cutback,
            outboxes.folders,
            strangers.strangers,
            strangers.rude,
        ],
    ],
    [
        [operators.alerts, liars.quotas],
        [operators.reload, damage.unreadable, founding.ceremony, archives.lost_archive],
        [failover.resent, archives.kept_bucket, export.exporter, liars.lying_port],
    ],
    [
        [files.harm_in_turn, keys.python_restarts],
        [liars.unclean, outboxes.lost_outbox, moments.clock_steps],
        [archives.ailing_bucket, moments.pause_all],
    ],
    [
        [turns.wipe_in_turn],
        [files.harm_running],
        [archives.harmed_packs],
        [moments.stalls],
    ],
]


def _name(scenario) -> str:
    return scenario.__name__.replace("_", "-")


BY_NAME = {_name(it): it for stage in _STAGES for queue in stage for it in queue}
STAGES = [[list(map(_name, queue)) for queue in stage] for stage in _STAGES]
# What still runs so many seconds after its stage began is ended, and judged as far as it got.
STAGE_ENDS_WITHIN = 660
_stage_began = {}


def run(name: str, options) -> Verdict:
    stage = next(at for at, queues in enumerate(STAGES) if any(name in it for it in queues))
    end = _stage_began.setdefault(stage, time.monotonic()) + STAGE_ENDS_WITHIN
    folder = options.out / name
    folder.mkdir()
    program = [sys.executable, "-m", "promises.scenarios"]
    # The disks are not in `folder`, since the database's user must be able to reach them.
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)
        limit = ["timeout", "--foreground", "--signal=KILL", str(max(1, end - time.monotonic()))]
        play = ["play", folder, scratch, options.programs, str(options.seed)]
        subprocess.run([*limit, *APART, *program, *play, *["--calm"] * options.calm])
    if not (folder / "events").exists():
        return Verdict(mishaps=["its stage ran out of time before it began; run it with --only"])
    subprocess.run([*program, "judge", folder])
    return Verdict.load(folder)
