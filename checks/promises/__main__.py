"""Checks the promises of docs/internals/promises.md, and prints HELD, BROKEN or UNTESTED for each row.

It exits with 1 if a row is broken, and with 2 if none is but the check could not finish.
"""

import argparse
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import REPOSITORY, lab, power, scenarios
from promises.durations import seconds_of
from promises.verdict import Verdict, report

# Each part has `run(name, options)` and `QUEUES` of names. The cases of one queue run in turn.
PARTS = {"scenarios": scenarios, "power": power, "lab": lab}
# A case takes about one core, and up to two.
JOBS = max(1, os.cpu_count() // 3)


def names_in(part) -> list[str]:
    return [name for queue in part.QUEUES for name in queue]


def parse_options():
    listing = "\n".join(f"{name}: {' '.join(names_in(part))}" for name, part in PARTS.items())
    parser = argparse.ArgumentParser(
        "checks/promises/run",
        description=__doc__,
        epilog=f"The parts and their cases:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("seed", type=int, nargs="?", help="chooses the faults and victims; by default a new one")
    add("--lab", action="store_true", help="also run the lab's scenarios, on a quiet machine")
    add("--only", nargs="+", metavar="NAME", help="run only these parts or cases")
    add("--jobs", type=int, default=JOBS, help=f"how many cases run at once; here {JOBS}")
    add("--calm", action="store_true", help="leave out the scenarios' faults: nothing may break")
    add("--programs", type=Path, metavar="DIR", help="build nothing, and check the binaries there")
    add("--out", type=Path, metavar="DIR", help="a new folder for the records and logs")
    options = parser.parse_args()

    if options.seed is None:
        options.seed = random.getrandbits(32)
    options.programs = (options.programs or REPOSITORY / "target/release").absolute()
    options.out = (options.out or Path(time.strftime("out/promises-%Y%m%d-%H%M%S"))).absolute()
    wanted = (options.only or ["scenarios", "power"]) + ["lab"] * options.lab
    options.cases = {
        case for name in wanted for case in (names_in(PARTS[name]) if name in PARTS else [name])
    }
    if unknown := options.cases.difference(*map(names_in, PARTS.values())):
        parser.error(f"there is no part or case {unknown.pop()}; --help lists them")
    return options


def main() -> int:
    options = parse_options()
    # The cases end with this process, so an interrupt need not wait for them.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    options.out.mkdir(parents=True)
    print(f"Seed {options.seed}. The records and logs are in {options.out}", flush=True)
    verdicts: dict[str, Verdict] = {}

    def run_queue(part, queue: list[str]):
        for name in filter(options.cases.__contains__, queue):
            start = time.monotonic()
            verdicts[name] = verdict = part.run(name, options)
            print(f"{name}, {time.monotonic() - start:.0f} s: {verdict.summary()}", flush=True)

    # The lab measures speed, so nothing runs beside it.
    for parts in [scenarios, power], [lab]:
        queues = [(part, it) for part in parts for it in part.QUEUES]
        queues.sort(key=lambda it: seconds_of(it[1]), reverse=True)
        with ThreadPoolExecutor(options.jobs) as pool:
            runs = [pool.submit(run_queue, *it) for it in queues]
        for it in runs:
            it.result()

    untested = report(verdicts)
    if any(it.broken for it in verdicts.values()):
        return 1
    # A whole run must meet a case of every row that does not take the lab.
    has_gap = not options.only and not options.calm and untested - lab.ONLY_HERE
    return 2 if has_gap or any(it.mishaps for it in verdicts.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
