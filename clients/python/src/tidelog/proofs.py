"""Checking compact receipts (rule F11) and whole slots against checkpoints (rule F10)."""

from base64 import b64decode
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .cluster import Cluster
from .hashing import join, path_root, tree_root

CHECKPOINT_ACK = 2
ZERO = bytes(32)


class Unproven(Exception):
    """A receipt, or a validator's answer, does not prove what it claims."""


class Entry(NamedTuple):
    """A transaction at its position in the log."""

    slot: int
    index: int
    data: bytes


def verify(cluster: Cluster, receipt: dict) -> Entry:
    """What a compact receipt proves. Raises `Unproven` if it proves nothing in this cluster."""
    with untrusted():
        _require("compact" in receipt["proof"], "only compact receipts can be verified here")
        proof = receipt["proof"]["compact"]
        data = b64decode(receipt["transaction"], validate=True)
        entry = Entry(_number(receipt["slot"]), _number(receipt["index"]), data)
        count, root = Checkpoints(cluster).contents(entry.slot, proof["log"])
        found = path_root(data, entry.index, count, _path(proof["path"]))
        _require(data != b"" and found == root, "the transaction is not at that index of its batch")
        return entry


class Checkpoints:
    """Verifies proofs of slots. A proof may leave out the acks that the one before it had."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._acked = None

    def entries(self, slot: int, transactions: list[bytes], proof: dict) -> list[Entry]:
        """`transactions` with their positions, if `proof` shows that they are all of `slot`."""
        count, root = self.contents(slot, proof)
        whole = len(transactions) == count and (count == 0 or tree_root(transactions) == root)
        _require(whole, f"these are not the transactions of slot {slot}")
        return [Entry(slot, index, data) for index, data in enumerate(transactions) if data]

    def contents(self, slot: int, proof: dict) -> tuple[int, bytes]:
        """The count and the root of the transactions in `slot`. An invalid batch has none."""
        slots, root = _number(proof["checkpoint"]["slots"]), _digest(proof["checkpoint"]["root"])
        if self._acked != (slots, root):
            self._check_acks(self._cluster.statement(CHECKPOINT_ACK, slots, root), proof["acks"])
            self._acked = (slots, root)

        leaf = proof["leaf"]
        _require(_number(leaf["slot"]) == slot, f"the proof is not about slot {slot}")
        if (contents := leaf["contents"]) is None:
            valid, count, contents_root = 0, 0, ZERO
        else:
            valid, count, contents_root = 1, _number(contents["count"]), _digest(contents["root"])
        data = join(slot, _digest(leaf["header"]), valid, count, contents_root)
        found = path_root(data, slot, slots, _path(proof["path"]))
        _require(found == root, f"the checkpoint has something else in slot {slot}")
        return count, contents_root

    def _check_acks(self, statement: bytes, acks: list[dict]) -> None:
        signers = {_number(ack["signer"]) for ack in acks}
        needed = self._cluster.f + 1
        _require(len(signers) >= needed, f"{len(signers)} validators ack it, and {needed} must")
        for ack in acks:
            key = VerifyKey(self._cluster.signing_keys[_number(ack["signer"])])
            try:
                key.verify(statement, bytes.fromhex(ack["signature"]))
            except CryptoError:
                raise Unproven(f"the ack of validator {ack['signer']} does not verify") from None


@contextmanager
def untrusted() -> Iterator[None]:
    """While this lasts, JSON of the wrong shape is one more way of proving nothing."""
    try:
        yield
    except (LookupError, TypeError, ValueError) as error:
        raise Unproven(f"it is malformed: {error!r}") from error


def _require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise Unproven(otherwise)


def _number(value: object) -> int:
    _require(type(value) is int and 0 <= value < 1 << 64, f"{value!r} is not a number")
    return value


def _digest(text: str) -> bytes:
    # Fields are hashed with nothing between them, so one of another length could borrow bytes.
    value = bytes.fromhex(text)
    _require(len(value) == len(ZERO), f"{text!r} is not a digest")
    return value


def _path(siblings: list[str]) -> list[bytes]:
    return [_digest(sibling) for sibling in siblings]
