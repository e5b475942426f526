"""The gateways of the check: where they are, who may use them, and how each is started."""

import json
import random
import secrets
from hashlib import sha256
from pathlib import Path

from envelopes import LONGEST

FIRST_PORT = 7300
# The gateways of each outbox. The first four are folders, and the last is a database.
OUTBOXES = [[0], [1], [2], [3], [4, 5]]
SHARED = 4
# This one may turn to no other validator.
PINNED = 3
# An outbox that exists only while `impostors` runs, with the gateways of it and of its copies.
SPARE, ORIGINAL, COPY = 5, 6, 7
# The lifetimes are slots for each validator, since the log grows with their number.
SHORT, VERY_SHORT = 100, 40

APPLICATION = """
[[application]]
name = "{name}"
token_sha256 = "{token}"
{rights}
"""
RIGHTS = {
    "application": 'rights = ["pay", "read"]',
    "books": 'rights = ["read"]',
    "payroll": 'rights = ["pay"]\nkey_prefix = "payroll/"',
}
# Not the shared one, so that a seed still fixes the faults of the validators.
_dice = random.Random()


def found(folder: Path, hosts: list[str], outboxes: list[list[int]]):
    """Gateway i is to run on host i mod len(hosts). It shows the validators' certificate."""
    (folder / "gateways.json").write_text(json.dumps({"hosts": hosts, "outboxes": outboxes}))
    identity = (folder / "port.pem").read_text() + (folder / "port.key").read_text()
    (folder / "gateway.pem").write_text(identity)
    with open(folder / "applications.toml", "w") as listed:
        for name, rights in RIGHTS.items():
            (folder / f"{name}-token").write_text(token := secrets.token_hex(32))
            digest = sha256(token.encode()).hexdigest()
            listed.write(APPLICATION.format(name=name, token=digest, rights=rights))


def outboxes(folder: Path) -> list[list[int]]:
    """Those that this cluster has."""
    return json.loads((folder / "gateways.json").read_text())["outboxes"]


def outbox_of(gateway: int) -> int:
    return next((number for number, it in enumerate(OUTBOXES) if gateway in it), SPARE)


def address(folder: Path, gateway: int) -> str:
    hosts = json.loads((folder / "gateways.json").read_text())["hosts"]
    return f"{hosts[gateway % len(hosts)]}:{FIRST_PORT + gateway}"


def access(folder: Path) -> list:
    """The flags by which a firm's programs reach the validators."""
    files = {"--cluster": "cluster.toml", "--ca": "port.pem", "--token-file": "firm-token"}
    return [word for flag, name in files.items() for word in (flag, folder / name)]


def command(folder: Path, n: int, gateway: int, outbox: list = ()) -> list:
    """The arguments for one start. Unless `outbox` has other flags, that is the gateway's own folder."""
    # The first has the defaults, and the third is at home with a validator that will lie. Those that move
    # at each start meet no retry cache, so what they send again is ordered twice. Of the two that share an
    # outbox, one gives short lives to payments that the other may have to finish.
    anywhere = _dice.randrange(3)
    home, lifetime = {
        1: (["--node", anywhere], SHORT * n),
        2: (["--node", n - 1], LONGEST),
        PINNED: (["--via", anywhere], VERY_SHORT * n),
        5: (["--node", 1 + anywhere % 2], SHORT * n),
    }.get(gateway, (["--node", 0], LONGEST))
    disk = folder / f"gateway-{gateway}"
    return [
        *("gateway", *home, "--lifetime", lifetime, *(outbox or ["--dir", disk / "outbox"])),
        *("--listen", f"0.0.0.0:{FIRST_PORT + gateway}"),
        *("--listen-identity", folder / "gateway.pem"),
        *("--applications", folder / "applications.toml"),
        *("--audit-log", disk / f"{gateway}.audit", *access(folder)),
    ]
