"""The rows about speed and lag, by the lab's scenarios for one machine (docs/internals/lab.md).

Each file has its own seed and its own limits. They stand for the rows at 16 validators.
"""

import re
import subprocess
from pathlib import Path

from promises import REPOSITORY
from promises.verdict import Verdict

ROWS = {
    "speed/third-slow-16": "C6",
    "speed/swinging-16": "C6",
    "speed/liar-16": "C7",
    "faults/liar-without-quota-16": "C7",
    "storage/laggard-16": "C8",
    "liars/junk-16": "N15",
    "liars/leaders-16": "N15",
    "storage/nobody-keeps-up-16": "N15",
    "membership/hand-over-16": "N55",
    "membership/replace-all-7": "N51",
    "membership/shrink-and-grow-7": "N57",
}
QUEUES = [list(ROWS)]
ONLY_HERE = {"N55"}
BEYOND_ONE_MACHINE = {
    "C6": "128 validators and 150,000 transactions a second take scenarios/many-machines",
    "C8": "the lag is 2 minutes, and the full 20 take scenarios/many-machines",
}
# How the lab prints the bound of an expectation, and a warning that it was short of a resource.
EXPECTATION = re.compile(r" (min|max) \d")
OVERLOAD = re.compile(r"(?m)^slow ")


def run(name: str, options) -> Verdict:
    row, out = ROWS[name], options.out / Path(name).name
    command = [options.programs / "tidelog-lab", "run", REPOSITORY / f"scenarios/{name}.toml"]
    with open(out.with_suffix(".txt"), "w") as log:
        code = subprocess.run([*command, "--out", out], stdout=log, stderr=log).returncode
    verdict = Verdict()
    if code not in (0, 1):
        verdict.mishaps.append(f"the lab could not make the run: see {log.name}")
        return verdict
    said = Path(log.name).read_text()
    failures = [" ".join(it.split()) for it in re.findall(r"(?m)^FAIL (.*)", said)]
    # Such a miss tells nothing either way. A promise that fails is broken on any machine.
    if failures and all(EXPECTATION.search(it) for it in failures) and OVERLOAD.search(said):
        verdict.mishaps.append(f"the machine was too busy to show {row}: see {log.name}")
        return verdict
    verdict.tried(row)
    if code == 1:
        verdict.breaks(row, f"{'; '.join(failures)}: see {log.name}")
    if row in BEYOND_ONE_MACHINE:
        verdict.skip(row, BEYOND_ONE_MACHINE[row])
    return verdict
