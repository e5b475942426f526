"""Holds real Tidelog processes to every row of docs/promises.md. README.md is the map."""

import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]

# Runs a command in namespaces of its own. All its processes, addresses and mounts go when it ends.
APART = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def knows_new(tidelog: Path) -> bool:
    """Whether its gateway has `--new`. Older builds lack it, and can be checked too."""
    said = subprocess.run([tidelog, "gateway", "--help"], capture_output=True, text=True).stdout
    return re.search(r"--new(?![\w-])", said) is not None
