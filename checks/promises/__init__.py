"""Holds real Tidelog processes to every row of docs/internals/promises.md. README.md is the map."""

from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]

# Runs a command in namespaces of its own. All its processes, addresses and mounts go when it ends.
APART = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
