"""The cluster file: whose signatures count, and where to ask."""

import tomllib
from base64 import b64decode
from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from dataclasses import dataclass, field, replace
from os import PathLike
from pathlib import Path
from typing import Any

from .errors import UnknownPayer
from .hashing import digest

FILE_VERSION = 2


@dataclass(frozen=True)
class Cluster:
    """A cluster, as far as a client needs to know it."""

    id: bytes
    epoch: int
    signing_keys: list[bytes]
    addresses: list[str]
    # The name of each account's payer (rule X1).
    payers: dict[int, str] = field(default_factory=dict)
    payers_fingerprint: bytes | None = None
    # The file that it was loaded from, of which a `Client` needs more than a verifier does.
    text: str = field(default="", repr=False, compare=False)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> "Cluster":
        """Reads a cluster file."""
        text = Path(path).read_bytes()
        is_wide = text.startswith((BOM_UTF16_LE, BOM_UTF16_BE))
        contents = tomllib.loads(decoded := text.decode("utf-16" if is_wide else "utf-8-sig"))
        if contents.get("version") != FILE_VERSION:
            raise ValueError(f"{path} is not a cluster file of version {FILE_VERSION}")
        contents["rules"]["payers"] = contents.get("payer", [])
        cluster = cls.of(contents, contents["validator"])
        if cluster.id.hex() != contents["fingerprint"]:
            raise ValueError(f"{path} does not match its fingerprint: get a fresh copy")
        return replace(cluster, text=decoded)

    @classmethod
    def of(cls, charter: dict[str, Any], validators: list[dict[str, Any]]) -> "Cluster":
        """The cluster with these rules and these validators, in order (rule F8)."""
        signing = [bytes.fromhex(validator["signing_key"]) for validator in validators]
        voting = [bytes.fromhex(validator["voting_key"]) for validator in validators]
        keys = [key for pair in zip(signing, voting, strict=True) for key in pair]
        rules = [charter["epoch"], charter["rules"]["window"], charter["rules"]["leader_views"]]
        coin_key = b64decode(charter["coin_key"])
        cluster_id = digest(b"tidelog/cluster/", *rules, len(validators), *keys, coin_key)
        if (protocol := charter["rules"].get("protocol", 1)) > 1:
            cluster_id = digest(b"tidelog/founding/", protocol, cluster_id)
        listed = charter["rules"].get("payers", [])
        payers = {it["account"]: it["name"] for it in listed}
        addresses = [validator.get("client", "") for validator in validators]
        return cls(cluster_id, charter["epoch"], signing, addresses, payers, _fingerprint(listed))

    @property
    def n(self) -> int:
        """The number of validators."""
        return len(self.signing_keys)

    @property
    def f(self) -> int:
        """The most validators that may lie."""
        return (self.n - 1) // 3

    @property
    def k(self) -> int:
        """The number of chunks that rebuild a batch."""
        return self.n - 2 * self.f

    def payer(self, account: int) -> str:
        """The name of the payer that holds `account`."""
        if account not in self.payers:
            raise UnknownPayer(
                f"account {account} has paid, and the cluster file does not list it; "
                "get the cluster's current file, and start again with that"
            )
        return self.payers[account]

    def statement(self, kind: int, *fields: bytes | int) -> bytes:
        """The hash of a statement (rule F7)."""
        return digest(b"tidelog/statement/", self.id, self.epoch, kind, *fields)

    def ack_messages(self, statement: bytes) -> list[bytes]:
        """What an ack may sign: with these payers, or from before there were any (rule F7)."""
        if self.payers_fingerprint is None:
            return [statement]
        return [digest(b"tidelog/with-payers/", statement, self.payers_fingerprint), statement]


def _fingerprint(payers: list[dict[str, Any]]) -> bytes | None:
    """That of a list of payers (rule X1), unless it is empty."""
    fields: list[bytes | int] = []
    for payer in sorted(payers, key=lambda it: it["account"]):
        fields += [payer["account"], digest(payer["name"].encode()), len(payer["key"])]
        for key in payer["key"]:
            fields += [key["number"], bytes.fromhex(key["public"])]
    return digest(b"tidelog/payers/", len(payers), *fields) if payers else None
