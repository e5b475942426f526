"""Checks the promises of docs/promises.md, and prints HELD, BROKEN or UNTESTED for each row.

It exits with 1 if a row is broken, and with 2 if none is but the check could not finish.
"""

import argparse
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import REPOSITORY, lab, outside_check, power, scenarios
from promises.verdict import Verdict, report

# Each part has `run(name, options)` and `STAGES`. A stage is some queues of names. Its queues run
# side by side, and the next stage begins when all have ended.
PARTS = {"scenarios": scenarios, "power": power, "outside": outside_check, "lab": lab}


def names_in(part) -> list[str]:
    return [name for stage in part.STAGES for queue in stage for name in queue]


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
    add("--at-once", action="store_true", help="run the outside check beside the rest")
    add("--calm", action="store_true", help="leave out the scenarios' faults: nothing may break")
    add("--programs", type=Path, metavar="DIR", help="build nothing, and check the binaries there")
    add("--out", type=Path, metavar="DIR", help="a new folder for the records and logs")
    options = parser.parse_args()

    if options.seed is None:
        options.seed = random.getrandbits(32)
    options.programs = (options.programs or REPOSITORY / "target/release").absolute()
    options.out = (options.out or Path(time.strftime("out/promises-%Y%m%d-%H%M%S"))).absolute()
    wanted = (options.only or ["scenarios", "power", "outside"]) + ["lab"] * options.lab
    options.cases = {
        case for name in wanted for case in (names_in(PARTS[name]) if name in PARTS else [name])
    }
    if unknown := options.cases.difference(*map(names_in, PARTS.values())):
        parser.error(f"there is no part or case {unknown.pop()}; --help lists them")
    return options


def side_by_side(work, each: list):
    with ThreadPoolExecutor(len(each)) as pool:
        list(pool.map(work, each))


def main() -> int:
    options = parse_options()
    options.out.mkdir(parents=True)
    print(f"Seed {options.seed}. The records and logs are in {options.out}", flush=True)
    verdicts: dict[str, Verdict] = {}

    def run_case(part, name: str):
        start = time.monotonic()
        verdicts[name] = part.run(name, options)
        print(f"{name}, {time.monotonic() - start:.0f} s: {verdicts[name].summary()}", flush=True)

    def run_parts(parts: list):
        for part in parts:

            def run_queue(queue: list[str], part=part):
                for name in queue:
                    if name in options.cases:
                        run_case(part, name)

            for stage in part.STAGES:
                side_by_side(run_queue, stage)

    if options.at_once:
        side_by_side(run_parts, [[scenarios, power], [outside_check]])
    else:
        run_parts([scenarios, power, outside_check])
    # The lab measures speed, so nothing runs beside it.
    run_parts([lab])

    untested = report(verdicts)
    if any(it.broken for it in verdicts.values()):
        return 1
    # A whole run must meet a case of every row that does not take the lab.
    has_gap = not options.only and not options.calm and untested - lab.ONLY_HERE
    return 2 if has_gap or any(it.mishaps for it in verdicts.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
