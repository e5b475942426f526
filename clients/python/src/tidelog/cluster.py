"""The cluster file: whose signatures count in each epoch (rules F7 and H9), and where to ask."""

import tomllib
from base64 import b64decode
from dataclasses import dataclass, field, replace
from functools import lru_cache
from os import PathLike
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .errors import LaterEpoch, RetiredKeys, UnknownPayer, Unproven
from .handovers import SIGNATURE_BYTES, LastBlock, founding_extension, parse_handover
from .hashing import digest
from .parties import Parties
from .untrusted import (
    Json,
    as_base64,
    as_hex,
    as_list,
    as_number,
    as_object,
    decode_text,
    require,
    untrusted,
)

FILE_VERSION = 2
HANDOVER = 11
DEFAULT_KEY_RETENTION = {"seconds": 24 * 3600}
# The first protocols in which blocks have a time, and one in milliseconds.
TIMED, TIMESTAMPED = 3, 5

# The kind of a statement, and its fields (rule F7).
Fields = tuple[int, *tuple[bytes | int, ...]]


class Code(Protocol):
    """How a batch is coded (rule F4)."""

    @property
    def n(self) -> int:
        """The number of its chunks."""

    @property
    def k(self) -> int:
        """How many of them rebuild it."""


class FormerCode(NamedTuple):
    """That of an epoch which has ended before `end_slot`, with its parties."""

    n: int
    k: int
    end_slot: int
    parties: Parties


@dataclass(frozen=True)
class Cluster:
    """A cluster, in the newest epoch that it knows of, as far as a client needs to know it."""

    id: bytes
    epoch: int
    signing_keys: list[bytes]
    # Those of the founders.
    addresses: list[str]
    # The name of each account's payer (rule X1).
    payers: dict[int, str] = field(default_factory=dict)
    payers_fingerprint: bytes | None = None
    # The file that it was loaded from, of which a `Client` needs more than a verifier does.
    text: str = field(default="", repr=False, compare=False)
    # The hash of its charter, unless that is the founders'.
    charter: bytes | None = None
    # The cluster as it was in each former epoch, and where that ended.
    retired: dict[int, tuple["Cluster", LastBlock]] = field(
        default_factory=dict, repr=False, compare=False
    )
    former_codes: tuple[FormerCode, ...] = field(default=(), repr=False, compare=False)
    has_time_from_start: bool = False
    # The signing key of each validator and mirror by its id, the mirrors' ids, and how many must agree.
    node_keys: dict[int, bytes] = field(default_factory=dict, repr=False, compare=False)
    mirrors: frozenset[int] = field(default=frozenset(), compare=False)
    agree: int = field(default=0, compare=False)
    accepts_retired_keys: bool = field(default=False, compare=False)
    parties: Parties = field(default=Parties(), repr=False, compare=False)
    # The folder of its file, in which a `Client` looks for view keys.
    folder: Path | None = field(default=None, repr=False, compare=False)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> "Cluster":
        """Reads a cluster file, and verifies the handover proofs in it."""
        contents = tomllib.loads(decoded := decode_text(Path(path).read_bytes()))
        if contents.get("version") != FILE_VERSION:
            raise ValueError(f"{path} is not a cluster file of version {FILE_VERSION}")
        contents["rules"]["payers"] = contents.get("payer", [])
        cluster = cls.of(contents, contents["validator"])
        if cluster.id.hex() != contents["fingerprint"]:
            raise ValueError(f"{path} does not match its fingerprint: get a fresh copy")
        try:
            return replace(
                cluster.follow(decoded), text=decoded, folder=Path(path).absolute().parent
            )
        except Unproven as error:
            raise ValueError(
                f"a `[[handover]]` in {path} is refused, since {error}: delete those tables, "
                "and run `tidelog charter update`"
            ) from None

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
            retention = charter["rules"].get("key_retention", DEFAULT_KEY_RETENTION)
            extension = founding_extension(retention) if protocol >= TIMESTAMPED else b""
            cluster_id = digest(b"tidelog/founding/", protocol, cluster_id, extension)
        listed = charter["rules"].get("payers", [])
        payers = {it["account"]: it["name"] for it in listed}
        refuses = charter["rules"].get("refuse_other_topics", False)
        parties = Parties.of(charter.get("party", []), refuses)
        addresses = [validator.get("client", "") for validator in validators]
        mirrors = {it["id"]: bytes.fromhex(it["signing_key"]) for it in charter.get("mirror", [])}
        return cls(
            cluster_id,
            charter["epoch"],
            signing,
            addresses,
            payers,
            _fingerprint(listed, parties),
            parties=parties,
            has_time_from_start=protocol >= TIMED,
            node_keys=dict(enumerate(signing)) | mirrors,
            mirrors=frozenset(mirrors),
            agree=charter.get("agree", 0),
        )

    def follow(self, tables: str) -> "Cluster":
        """The cluster after the `[[handover]]` tables in this text, which may come from anybody.

        Those of known epochs are passed over. Raises `Unproven` if another does not hold.
        """
        cluster = self
        with untrusted():
            for table in tomllib.loads(tables).get("handover", []):
                if as_number(as_object(table, ["epoch", "proof"])["epoch"]) > self.epoch:
                    require(table["epoch"] == cluster.epoch + 1, "an epoch is out of order")
                    cluster = cluster._after(table["proof"])
        return cluster

    def without_retired_keys(self) -> "Cluster":
        """The same cluster, for which only receipts of the newest epoch hold."""
        return replace(self, retired={})

    def accepting_retired_keys(self) -> "Cluster":
        """The same cluster, for which a proof holds even if retired keys could have forged it."""
        return replace(self, accepts_retired_keys=True)

    def in_epoch(self, epoch: int) -> "Cluster":
        """The cluster as it was in a known `epoch`."""
        return self if epoch == self.epoch else self.retired[epoch][0]

    def _after(self, proof: str) -> "Cluster":
        """The next epoch. That its charter is a sound one is the word of the quorum that has signed."""
        last, charter, signatures = parse_handover(as_base64(proof))
        statement = self.statement(HANDOVER, last.hash, charter.hash)
        self._check_signatures([[statement]] * len(signatures), signatures, self.n - self.f)
        named = charter.cluster, charter.epoch, charter.previous
        follows = named == (self.id, self.epoch + 1, self.charter or self.id)
        require(follows, f"its charter cannot follow that of epoch {self.epoch}")
        table = f'\n[[handover]]\nepoch = {charter.epoch}\nproof = "{proof}"\n'
        return replace(
            self,
            epoch=charter.epoch,
            signing_keys=charter.signing_keys,
            payers={it["account"]: it["name"] for it in charter.payers},
            payers_fingerprint=_fingerprint(charter.payers, charter.parties),
            parties=charter.parties,
            text=self.text and self.text + table,
            charter=charter.hash,
            node_keys=charter.validators | charter.mirrors,
            mirrors=frozenset(charter.mirrors),
            agree=charter.agree,
            retired={**self.retired, self.epoch: (replace(self, text="", retired={}), last)},
            former_codes=(
                *self.former_codes,
                FormerCode(self.n, self.k, last.end_slot, self.parties),
            ),
        )

    def code_of(self, slot: int) -> Code:
        """That of the batch at `slot`, which stays if the number of validators changes (rule H12)."""
        former: list[Code] = [it for it in self.former_codes if slot < it.end_slot]
        return former[0] if former else self

    def parties_at(self, slot: int) -> Parties:
        """Those for which the payments at `slot` are sealed (rule Y2)."""
        return next((it.parties for it in self.former_codes if slot < it.end_slot), self.parties)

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

    def check_acks(self, acks: list[Json], kind: int, *fields: bytes | int) -> LastBlock | None:
        """Requires that f + 1 validators of one epoch ack the statement, and that no ack is false.

        If that epoch is over, it returns its last block, beyond which they may have signed nothing.
        """
        return self.check_each_ack(acks, [(kind, *fields)] * len(as_list(acks)))

    def check_each_ack(self, acks: list[Json], statements: list[Fields]) -> LastBlock | None:
        """The same where each ack signs a statement of its own."""
        epoch = as_number(acks[0].get("epoch", 0)) if acks else self.epoch
        if epoch > self.epoch:
            raise LaterEpoch(
                f"it is of epoch {epoch}, and the cluster file ends with epoch {self.epoch}: "
                "use `Gateway.update` or `Client.cluster`, or run `tidelog charter update`"
            )
        is_known = epoch == self.epoch or epoch in self.retired
        require(is_known, f"the keys of epoch {epoch} are retired")
        signers, last = self.retired.get(epoch, (self, None))
        signed = {it: signers.ack_messages(signers.statement(*it)) for it in {*statements}}
        signers._check_signatures([signed[it] for it in statements], acks, signers.f + 1)
        self.refuse_retired_keys(epoch)
        return last

    def refuse_retired_keys(self, epoch: int) -> None:
        """Raises `RetiredKeys` if they could have forged a proof of a known `epoch`."""
        signers = self.in_epoch(epoch)
        retired = {*signers.signing_keys} - {*self.signing_keys}
        if len(retired) > signers.f and not self.accepts_retired_keys:
            raise RetiredKeys(
                f"enough keys of epoch {epoch} are retired to forge it: use `Client.renew` or "
                "`Client.verify_statement`, or, if you have had it since before they were retired, "
                "`Cluster.accepting_retired_keys`"
            )

    def refuse_retired_signers(self, epoch: int, keys: list[bytes], agree: int) -> None:
        """Raises `RetiredKeys` unless `agree` of these `keys`, which attest in `epoch`, are left."""
        left = {*keys} & {*self.node_keys.values()}
        if epoch < self.epoch and len(left) < agree and not self.accepts_retired_keys:
            raise RetiredKeys(
                "it rests on a signer that has since left or got another key: use "
                "`Client.verify_statement`, or, if you have had it since before then, "
                "`Cluster.accepting_retired_keys`"
            )

    def _check_signatures(self, signed: list[list[bytes]], acks: list[Json], needed: int) -> None:
        """Each ack must sign one of the messages that `signed` has at its place."""
        fields = ["signer", "signature", *(["epoch"] if self.epoch else [])]
        signers = {as_number(as_object(ack, fields)["signer"]) for ack in acks}
        require(len(signers) >= needed, f"{len(signers)} validators ack it, and {needed} must")
        require(len(signers) == len(acks), "an ack is repeated")
        for ack, messages in zip(acks, signed, strict=True):
            require(as_number(ack.get("epoch", 0)) == self.epoch, "its acks are of two epochs")
            key = self.signing_keys[ack["signer"]]
            signature = as_hex(ack["signature"], SIGNATURE_BYTES)
            require(
                any(has_signed(key, message, signature) for message in messages),
                f"the ack of validator {ack['signer']} does not verify: it is forged, or the cluster "
                "file has other validators or `[[payer]]` tables than that validator's",
            )


# All receipts of a block hold the same acks.
@lru_cache(maxsize=1024)
def has_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(message, signature)
    except CryptoError:
        return False
    return True


def _fingerprint(payers: list[dict[str, Any]], parties: Parties) -> bytes | None:
    """That of the payers and the parties (rule X1), unless there are none."""
    fields: list[bytes | int] = []
    for payer in sorted(payers, key=lambda it: it["account"]):
        fields += [payer["account"], digest(payer["name"].encode()), len(payer["key"])]
        for key in payer["key"]:
            fields += [key["number"], bytes.fromhex(key["public"])]
    fingerprint = digest(b"tidelog/payers/", len(payers), *fields)
    if parties.listed:
        return digest(b"tidelog/with-parties/", fingerprint, parties.body)
    return fingerprint if payers else None
