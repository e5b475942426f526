"""Validators and gateways are mistreated, while clients write a record for the judge.

A scenario is a function of the `World`. If `world.calm` is set, it leaves its faults out.
"""

import os
import subprocess
import sys
import tempfile
from functools import partial

from promises import run_apart
from promises.judge import forgeries
from promises.scenarios import (
    admission,
    applications,
    archives,
    copies,
    damage,
    export,
    failover,
    fallback,
    files,
    folders,
    founding,
    keys,
    liars,
    lying_mirrors,
    members,
    mirrors,
    mixed,
    moments,
    offline,
    operators,
    ordeals,
    overload,
    pace,
    parking,
    releases,
    retired_keys,
    seats,
    shards,
    strangers,
    times,
    turns,
    view_keys,
)
from promises.verdict import Verdict


def _named(*scenarios) -> dict:
    return {it.__name__.replace("_", "-"): it for it in scenarios}


_ORDEALS = {f"lies-{n}": partial(ordeals.lies, n=n) for n in (7, 4)}
_ORDEALS |= {
    f"ordeal-{n}{'abc'[part]}": partial(ordeals.ordeal, n=n, part=part)
    for n in (7, 4)
    for part in range(ordeals.PARTS)
}
# These share one queue, so that they do not slow each other.
_HEAVY = _named(failover.hung_home, failover.dead_home, failover.restart, folders.budget)
_OTHERS = _named(
    *(mixed.mixed, files.harm_in_turn, files.harm_running, turns.wipe_in_turn, operators.alerts),
    *(seats.resizes, times.wrong_clocks, times.time_at_mirrors, seats.locked_leavers),
    *(shards.shards, shards.shards_and_charters, fallback.fallback, parking.lying_carriers),
    *(view_keys.view_keys, admission.admission, offline.offline, overload.overload),
    *(parking.parked_amid_lost_disks, parking.parked_amid_charters),
    *(members.new_members, members.new_keys, members.mirrors_and_members, members.sleepers),
    *(members.former_keys, members.expulsion, members.new_payers, members.chartered_mirrors),
    *(members.seats_of_seven, members.bad_charters, pace.thin_link, pace.bad_batches),
    *(copies.copies, copies.deadlines, copies.short, copies.stolen_key, copies.no_downloads),
    *(mirrors.mirrors, lying_mirrors.lying_mirrors, mirrors.dead_mirrors, mirrors.new_mirrors),
    *(archives.harmed_packs, archives.ailing_bucket, archives.lost_archive, archives.kept_bucket),
    *(liars.unclean, liars.quotas, liars.lying_port, founding.ceremony, export.exporter),
    *(moments.stalls, moments.pause_all, moments.clock_steps, archives.witness),
    *(damage.spilled, damage.evict, damage.cutback, damage.unreadable, operators.reload),
    *(copies.standby, folders.folders, folders.lost_folder, failover.resent, ordeals.too_much),
    *(
        copies.deadline_in_a_stall,
        turns.at_the_cue,
        lying_mirrors.hiding_mirrors,
        liars.renamed_payers,
    ),
    *(lying_mirrors.miscoded_for_mirrors, liars.stale_answers, applications.applications),
    *(retired_keys.retired_keys, releases.cut_over, times.long_outage, times.retention),
    *(keys.keys, keys.python_restarts, strangers.strangers, strangers.rude, strangers.doors),
)
BY_NAME = _ORDEALS | _HEAVY | _OTHERS
QUEUES = [list(_HEAVY), *([name] for name in _ORDEALS | _OTHERS)]
# The judge must notice forgeries of these records, and must find that row broken in this one.
FORGED = {"mixed": [forgeries.about_validators, forgeries.about_payments]}
FORGED["short"] = [*FORGED["mixed"], forgeries.about_handovers, forgeries.about_deadlines]
FORGED["mirrors"] = [forgeries.about_mirrors, forgeries.about_lookups_and_lists]
FORGED["wrong-clocks"] = [forgeries.about_time]
FORGED["locked-leavers"] = [forgeries.about_leavers]
FORGED["resizes"] = [forgeries.about_seats]
MUST_BREAK = {"too-much": "G1"}
# What still runs after so many seconds is ended, and judged as far as it got.
ENDS_WITHIN, ORDEAL_ENDS_WITHIN = 660, 1200


def run(name: str, options) -> Verdict:
    if name == "cut-over" and not releases.PREVIOUS.exists():
        return Verdict(mishaps=[f"put the previous release at {releases.PREVIOUS}"])
    folder = options.out / name
    folder.mkdir()
    program = [sys.executable, "-m", "promises.scenarios"]
    # The disks are not in `folder`, since the database's user must be able to reach them.
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)
        seconds = ORDEAL_ENDS_WITHIN if name in _ORDEALS else ENDS_WITHIN
        play = ["play", folder, scratch, options.programs, str(options.seed)]
        run_apart([*program, *play, *["--calm"] * options.calm], seconds)
    subprocess.run([*program, "judge", folder])
    return Verdict.load(folder)
