"""The power of real validators, gateways and commands is cut, at changes of their disks.

Each process has a FUSE disk of its own, which can hang at a chosen change and then lose what was
not synced. The seed picks the cuts and the losses, but the processes' timing is their own.
"""

import sys

from promises import run_apart
from promises.power import controls, storm, sweeps
from promises.verdict import Verdict

# Each case, and the rows that it puts to the test.
_CASES = {
    storm.storm: "C1 C2 G1 G2 G6 G7 G10 G12 P1 P2 P3 N2 N11 N18",
    storm.handovers: "C1 C2 G1 G2 G6 G7 G10 G12 P1 P2 P3 N2 N11 N18 N48",
    storm.first_archive: "N2 N11",
    sweeps.first_start: "P3 N24",
    sweeps.index: "P1 P3 N24 N29",
    sweeps.hung_syncs: "P1 P2 P3",
    sweeps.ceremony: "N14",
    controls.no_syncs: "",
    controls.lost_folder: "",
}
CASES = {f"power-{it.__name__.replace('_', '-')}": (it, rows) for it, rows in _CASES.items()}
QUEUES = [[name] for name in CASES]
# How long each case goes on cutting, and how long it may take after that.
CUTTING_SECONDS, ENDS_WITHIN = 120, 225


def run(name: str, options) -> Verdict:
    folder = options.out / name
    folder.mkdir()
    program = [sys.executable, "-m", "promises.power", folder, options.programs, str(options.seed)]
    run_apart(program, CUTTING_SECONDS + ENDS_WITHIN)
    return Verdict.load(folder)
