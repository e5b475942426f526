"""Checks Tidelog's promises from outside. docs/testing.md tells how."""

import argparse
import gc
import random
import signal
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
for path in "clients/python/src", "proto/tidelog/v1", "proto/tidelog/gateway/v1":
    sys.path.append(str(REPOSITORY / path))

import ordeal
import record
from applications import Applications
from clients import Recording
from firms import Firms
from founding import found, quietly
from judge import judge
from teeth import bite
from validators import Validators


def local(args) -> bool:
    """founds a cluster here, records it through the faults, and judges it"""
    seed = random.getrandbits(32) if args.seed is None else args.seed
    random.seed(seed)
    print(f"{args.nodes} validators, seed {seed}, record and logs in {args.record}", flush=True)
    args.record.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as folder:
        quietly("mount", "-t", "tmpfs", "cluster", folder)
        pen, cluster = record.Pen(args.record, "faults"), Path(folder) / "cluster"
        validators = Validators(args.programs, cluster, args.nodes, args.record, pen)
        recording = Recording(cluster, args.record)
        firms = Firms(args.programs, cluster, args.nodes, args.record, pen)
        applications = Applications(firms, args.record)
        try:
            ordeal.Ordeal(validators, pen).run(args.faults or ordeal.faults())
            # The validators' own clients go on meanwhile, since nothing expires in an idle log.
            applications.finish()
            firms.close()
            recording.finish(gone=validators.liars)
            validators.fsck()
        finally:
            firms.close()
            validators.kill(*validators.processes)
            quietly("umount", "--lazy", folder)
    return verdict(args)


def founding(args) -> bool:
    """makes a cluster's folder for separate machines"""
    found(args.programs / "tidelog", args.cluster, args.nodes, args.hosts)
    return True


def recording(args) -> bool:
    """runs the clients until SIGTERM, and then reads the whole log from everybody"""
    args.record.mkdir(parents=True)
    clients = Recording(args.cluster, args.record)
    signal.signal(signal.SIGTERM, lambda *_: None)
    signal.pause()
    clients.finish()
    return True


def verdict(args) -> bool:
    """holds a record against every promise"""
    # Millions of events, all of which stay in use.
    gc.disable()
    events = record.load(args.record)
    return judge(events) and bite(events)


def main() -> bool:
    options = {
        "record": dict(type=Path, help="the record's folder"),
        "cluster": dict(type=Path, help="the cluster's folder"),
        "hosts": dict(nargs="+", help="validator i runs on host i modulo their number"),
        "--nodes": dict(type=int, default=4),
        "--programs": dict(type=Path, default=REPOSITORY / "target/release"),
        "--faults": dict(nargs="+", help="methods of ordeal.Ordeal; by default, all once"),
        "--seed": dict(type=int, help="fixes the order of faults and their victims"),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, action, arguments in [
        ("local", local, "record --nodes --programs --faults --seed"),
        ("found", founding, "cluster hosts --nodes --programs"),
        ("record", recording, "cluster record"),
        ("judge", verdict, "record"),
    ]:
        command = commands.add_parser(name, help=action.__doc__)
        command.set_defaults(action=action)
        for argument in arguments.split():
            command.add_argument(argument, **options[argument])
    args = parser.parse_args()
    return args.action(args)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
