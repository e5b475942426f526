"""`promises.power FOLDER PROGRAMS SEED` runs the case that the folder is named after."""

import json
import os
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from promises.power import CASES, CUTTING_SECONDS
from promises.power.rig import Rig, Stuck
from promises.verdict import Verdict

_SAVING = threading.Lock()


def _verdict(rig, rows: str, *mishaps: str) -> Verdict:
    verdict = Verdict(mishaps=[*rig.mishaps, *mishaps])
    verdict.tried(rows, rig.counts["power cuts"] + rig.counts["kills"])
    # A case without rows is a control, which breaks promises on purpose.
    for promise, examples in list(rig.broken.items()) if rows or not mishaps else []:
        ids, _, words = promise.partition(": ")
        for example in examples:
            verdict.breaks(ids, f'not "{words}": {example[:600]}')
    return verdict


def _save_until_the_end(rig, rows: str):
    """So a case that runs out of time still reports all that it has found."""
    while True:
        with _SAVING:
            _verdict(rig, rows, f"it ran out of time {rig.stage}").save(rig.folder)
        time.sleep(1)


def main(folder: Path, programs: Path, seed: str):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (case, rows), rig = CASES[folder.name], Rig(programs / "tidelog", folder, seed)
    threading.Thread(target=_save_until_the_end, args=[rig, rows], daemon=True).start()
    try:
        case(rig, CUTTING_SECONDS)
    except Stuck as stuck:
        rig.breaks(*stuck.args)
    except Exception:
        rig.mishaps.append(traceback.format_exc())

    _SAVING.acquire()
    _verdict(rig, rows).save(folder)
    (folder / "counts.json").write_text(json.dumps(+rig.counts, indent=1))
    for machine in rig.machines:
        machine.kill()
    # As the first process of its namespace, this takes the disks' processes with it.
    os._exit(0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3])
