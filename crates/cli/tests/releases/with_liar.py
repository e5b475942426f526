"""`with_liar.py TIDELOG TIDELOG_LAB ARCHIVE` has an earlier release write a log with a liar in it."""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

MISCODE = {"Miscode": {"batches_per_s": 10, "batch_bytes": 301}}


def write(tidelog: Path, lab: Path, folder: Path, running: ExitStack) -> None:
    def run(*words: str, given: str = "") -> str:
        return subprocess.check_output([tidelog, *words], cwd=folder, input=given, text=True)

    def edit(name: str, old: str, new: str) -> None:
        (folder / name).write_text((folder / name).read_text().replace(old, new))

    def start(node: int, *command: str | Path) -> subprocess.Popen[str]:
        config = f".tidelog/node-{node}/node.toml"
        edit(config, "chunk_store_mb = 1024", "chunk_store_mb = 16\nwhole_log_mb = 16")
        words = [*command, "--config", config]
        process = subprocess.Popen(words, cwd=folder, stdin=subprocess.PIPE, text=True)
        running.callback(running.enter_context(process).terminate)
        return process

    def miscode() -> None:
        for lies in [MISCODE], []:
            print(json.dumps({"lies": lies, "is_disk_full": False}), file=liar.stdin, flush=True)
            time.sleep(2)

    run("dev", "--no-run", "--base-port", "9100")
    edit(".tidelog/cluster.toml", "unordered_bytes = 24000000", "unordered_bytes = 4000000")
    for node in range(3):
        start(node, tidelog, "node")
    liar = start(3, lab, "misbehave", "--seed", "1")
    run("submit", "first")
    miscode()
    # With so much, the first batches leave both the chunk store and the whole log.
    for number in range(40):
        run("submit", "--lines", "-", given=f"{number:x<900000}\n")
    miscode()
    run("submit", "last")
    time.sleep(15)
    (folder / "log.txt").write_text(run("read", "--current"))


if __name__ == "__main__":
    tidelog, lab, archive = (Path(it).absolute() for it in sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder:
        with ExitStack() as running:
            write(tidelog, lab, Path(folder), running)
        shutil.rmtree(Path(folder, ".tidelog/node-3/data"))
        subprocess.run(["tar", "-cSf", archive, "-I", "gzip -9", "-C", folder, "."], check=True)
