"""`promises.power FOLDER PROGRAMS SEED` runs the case that the folder is named after."""

import json
import os
import subprocess
import sys
import traceback
from pathlib import Path

from promises.power import CASES, CUTTING_SECONDS
from promises.power.rig import Rig, Stuck
from promises.verdict import Verdict


def main(folder: Path, programs: Path, seed: str):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (case, rows), rig = CASES[folder.name], Rig(programs / "tidelog", folder, seed)
    try:
        case(rig, CUTTING_SECONDS)
    except Stuck as stuck:
        rig.breaks(*stuck.args)
    except Exception:
        rig.mishaps.append(traceback.format_exc())

    verdict = Verdict(mishaps=rig.mishaps)
    verdict.tried(rows, rig.counts["power cuts"] + rig.counts["kills"])
    for promise, examples in list(rig.broken.items()):
        ids, _, words = promise.partition(": ")
        for example in examples:
            verdict.breaks(ids, f'not "{words}": {example[:600]}')
    verdict.save(folder)
    (folder / "counts.json").write_text(json.dumps(+rig.counts, indent=1))
    for machine in rig.machines:
        machine.kill()
    # As the first process of its namespace, this takes the disks' processes with it.
    os._exit(0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3])
