"""Holds real Tidelog processes to every row of docs/internals/promises.md. README.md is the map."""

import subprocess
from contextlib import suppress
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


def run_apart(words: list, seconds: float):
    """Runs a case in namespaces of its own, for at most so long, and no longer than this process.

    All its processes, addresses and mounts go when it ends. It also gets a session of its own,
    because Linux shares the processors among sessions. A build or another case then cannot starve it.
    """
    apart = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--mount", "--pid", "--mount-proc"]
    with suppress(subprocess.TimeoutExpired):
        subprocess.run([*apart, "--kill-child", *words], timeout=seconds, start_new_session=True)
