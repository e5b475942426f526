"""Plays one scenario, or judges its record. The record's folder has the scenario's name."""

import argparse
import gc
import os
import traceback
from pathlib import Path

from promises.harness import record
from promises.harness.world import World
from promises.judge import judge
from promises.judge.forgeries import try_forgeries
from promises.scenarios import BY_NAME, FORGED, MUST_BREAK
from promises.verdict import Verdict


def play(options):
    """Runs as the first process of its namespaces, so its exit ends all that it has started."""
    name, recorder = options.folder.name, record.Recorder(options.folder)
    try:
        seed, root = f"{options.seed}/{name}", options.scratch / "disks"
        BY_NAME[name](World(options.programs, root, seed, options.calm, recorder))
    except Exception:
        recorder.note("mishap", why=traceback.format_exc())
    recorder.note("over")
    os._exit(0)


def write_verdict(options):
    gc.disable()  # It would take most of the time.
    events, log = record.load(options.folder)
    verdict = judge(events, log)
    verdict.mishaps += [it["why"] for it in events if it["kind"] == "mishap"]
    if all(it["kind"] != "over" for it in events):
        verdict.mishaps.append("it ran out of time")
    is_whole = any(it["kind"] == "final" and it["is_whole"] for it in events)
    if options.folder.name in FORGED and is_whole and not verdict.mishaps:
        try_forgeries(events, log, verdict, FORGED[options.folder.name])
    if row := MUST_BREAK.get(options.folder.name):
        unseen = [f"the judge does not find {row} broken"] * (row not in verdict.broken)
        verdict = Verdict(mishaps=verdict.mishaps + unseen)
    verdict.save(options.folder)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    playing, judging = commands.add_parser("play"), commands.add_parser("judge")
    playing.set_defaults(action=play)
    for name in "folder", "scratch", "programs":
        playing.add_argument(name, type=Path)
    playing.add_argument("seed")
    playing.add_argument("--calm", action="store_true")
    judging.set_defaults(action=write_verdict)
    judging.add_argument("folder", type=Path)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
