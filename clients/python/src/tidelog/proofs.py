"""Checking receipts (rule F11), and leaves against checkpoints (rule F10)."""

from typing import NamedTuple

from .cluster import Cluster
from .hashing import ZERO, join, path_root
from .order import check_acks, ordered_header
from .pages import check_pages
from .untrusted import as_base64, as_digest, as_number, as_object, as_path, require, untrusted

CHECKPOINT_ACK = 2
PARTS = {"pages": ["order", "pages"], "compact": ["log", "path"]}


class Entry(NamedTuple):
    """A transaction at its position in the log."""

    slot: int
    index: int
    data: bytes


def verify(cluster: Cluster, receipt: dict) -> Entry:
    """What a receipt proves. Raises `Unproven` if it proves nothing in this cluster."""
    with untrusted():
        [kind] = as_object(receipt, ["slot", "index", "transaction", "proof"])["proof"]
        require(kind in PARTS, f"{kind!r} is no kind of receipt")
        proof = as_object(receipt["proof"][kind], PARTS[kind])
        data = as_base64(receipt["transaction"])
        entry = Entry(as_number(receipt["slot"]), as_number(receipt["index"]), data)
        if kind == "pages":
            header = ordered_header(cluster, entry.slot, proof["order"])
            check_pages(cluster, header, {entry.index: data}, proof["pages"])
            return entry
        count, root = contents_of(cluster, entry.slot, proof["log"])
        found = path_root(data, entry.index, count, as_path(proof["path"]))
        require(data != b"" and found == root, "the transaction is not at that index of its batch")
        return entry


def contents_of(cluster: Cluster, slot: int, proof: dict) -> tuple[int, bytes]:
    """The count and the root of the transactions in `slot`. An invalid batch has none."""
    as_object(proof, ["checkpoint", "acks", "leaf", "path"])
    checkpoint = as_object(proof["checkpoint"], ["slots", "root"])
    slots, root = as_number(checkpoint["slots"]), as_digest(checkpoint["root"])
    check_acks(cluster, cluster.statement(CHECKPOINT_ACK, slots, root), proof["acks"])

    leaf = as_object(proof["leaf"], ["slot", "header", "contents"])
    require(as_number(leaf["slot"]) == slot, f"the proof is not about slot {slot}")
    if (contents := leaf["contents"]) is None:
        valid, count, contents_root = 0, 0, ZERO
    else:
        as_object(contents, ["count", "root"])
        valid, count, contents_root = 1, as_number(contents["count"]), as_digest(contents["root"])
    data = join(slot, as_digest(leaf["header"]), valid, count, contents_root)
    found = path_root(data, slot, slots, as_path(proof["path"]))
    require(found == root, f"the checkpoint has something else in slot {slot}")
    return count, contents_root
