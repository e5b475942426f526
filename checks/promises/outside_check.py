"""The three runs of checks/outside/run, with this check's seed and binaries."""

import re
import subprocess
import sys

from promises import APART, REPOSITORY
from promises.verdict import Verdict

# Every disk goes back in time at once. No log can bear that, so the judge must say so.
TOO_MUCH = "outside-too-much"
FLAGS = {
    "outside-4": ["--nodes", "4"],
    TOO_MUCH: ["--faults", "roll_back_all"],
    "outside-7": ["--nodes", "7"],
}
STAGES = [[["outside-4", TOO_MUCH], ["outside-7"]]]

LINE = re.compile(r"(?m)^(held|BROKEN) +(.*?) +[\d,]+ wrong of +([\d,]+)$")
# Its lines begin with their rows' ids, but for these.
ROWS_OF_OTHER_LINES = {"export:": "N32", "gateways": "N23"}


def run(name: str, options) -> Verdict:
    output = options.out / f"{name}.txt"
    command = [*APART, "--map-root-user", sys.executable, REPOSITORY / "checks/outside/check.py"]
    command += ["local", options.out / name, "--programs", options.programs]
    command += ["--seed", str(options.seed), *FLAGS[name]]
    with open(output, "w") as log:
        code = subprocess.run(command, stdout=log, stderr=log).returncode

    verdict, said = Verdict(), output.read_text()
    if name == TOO_MUCH:
        if not re.search("(?m)^BROKEN +G1 what was saved", said):
            verdict.mishaps.append(f"the judge does not notice that all was lost: see {output}")
        return verdict
    for word, promise, cases in LINE.findall(said):
        rows = " ".join(re.findall(r"\b[GP]\d+\b", promise))
        rows = rows or ROWS_OF_OTHER_LINES[promise.split()[0]]
        verdict.tried(rows, int(cases.replace(",", "")))
        if word == "BROKEN":
            verdict.breaks(rows, f'"{promise}": see {output}')
    if code and not verdict.broken:
        verdict.mishaps.append(f"it exited with {code}: see {output}")
    return verdict
