"""`cut_over.py OLD NEW BEFORE AFTER` has the release OLD write a cluster, and order the cut-over.

The archives BEFORE and AFTER get its files from before and after that. NEW only drafts and approves.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

BASE = 9100
PORTS = {"node-3": BASE + 3, "dev-gateway": BASE + 20, "missed-gateway": BASE + 21}
NODES = ["node-0", "node-1", "node-2", "node-3", "mirror-4", "mirror-5"]


def post(name: str, text: str, seconds: float = 60) -> Any:
    """Submits `text`, or at a gateway pays `pay TEXT` with that key."""
    url = f"http://127.0.0.1:{PORTS[name]}/v1/transactions"
    request = urllib.request.Request(url, text.encode())
    if name.endswith("gateway"):
        headers = {"Idempotency-Key": text}
        request = urllib.request.Request(f"{url}?topic=bob", f"pay {text}".encode(), headers)
    return json.load(urllib.request.urlopen(request, timeout=seconds))


def write(old: Path, new: Path, before: Path, after: Path, running: ExitStack) -> None:
    processes: dict[str, subprocess.Popen[bytes]] = {}

    def run(tidelog: Path, *words: str) -> str:
        return subprocess.check_output([tidelog, *words], text=True)

    def start(*names: str) -> None:
        for name in names:
            words = [name.split("-")[0], "--config", f".tidelog/{name}/node.toml"]
            if name.endswith("gateway"):
                payer, hours = (0, "24") if name == "dev-gateway" else (1, "72")
                words = ["gateway", "--dir", f".tidelog/{name}", "--keep-hours", hours]
                words += ["--payer-key", f".tidelog/payer-{payer}/payer.key"]
                words += ["--listen", f"127.0.0.1:{PORTS[name]}"]
            processes[name] = running.enter_context(subprocess.Popen([old, *words]))
            running.callback(processes[name].kill)
        time.sleep(8)

    def kill(*names: str) -> None:
        for name in names:
            processes[name].kill()
            processes.pop(name).wait()

    def leave(name: str, text: str) -> None:
        with suppress(OSError):
            post(name, text, 2)
        kill(name)

    def pack(archive: Path) -> None:
        kill(*processes)
        subprocess.run(["tar", "-cSf", archive, "-I", "gzip -9", "."], check=True)

    run(old, "dev", "--no-run", "--mirrors", "2", "--base-port", str(BASE))
    start(*NODES, "dev-gateway", "missed-gateway")
    minute = int(time.time()) // 60 * 60 + 60
    time.sleep(minute + 15 - time.time())
    answers = {"settled": post("dev-gateway", "settled"), "other": post("missed-gateway", "other")}
    Path("answers.json").write_text(json.dumps(answers))
    run(old, "submit", "plain bytes", "--receipt", "plain-receipt.json")
    since, until = (time.strftime("%FT%TZ", time.gmtime(it)) for it in (minute, minute + 60))
    time.sleep(minute + 75 - time.time())
    period = ["--topic", "bob", "--since", since, "--until", until]
    Path("statement").write_bytes(subprocess.check_output([old, "statement", *period]))

    kill("node-0", "node-1", "node-2", "mirror-5")
    leave("node-3", "accepted")
    leave("missed-gateway", "pending")
    pack(before)

    start("node-0", "node-1", "node-2", "mirror-4", "dev-gateway")
    Path("next.charter").write_text(run(new, "charter", "draft", "--protocol", "5"))
    for node in NODES[:3]:
        run(new, "charter", "approve", "next.charter", "--config", f".tidelog/{node}/node.toml")
    run(new, "charter", "submit", "next.charter", "approvals")
    time.sleep(5)
    leave("dev-gateway", "late")
    pack(after)


if __name__ == "__main__":
    old, new, before, after = (Path(it).absolute() for it in sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as state:
        os.chdir(folder)
        os.environ["TIDELOG_STATE"] = state
        with ExitStack() as running:
            write(old, new, before, after, running)
