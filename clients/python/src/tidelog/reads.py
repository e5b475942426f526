"""Verifying the slots of a read against order acks (rule O7)."""

from .batch import root_of, transactions
from .cluster import Cluster
from .errors import Unproven
from .hashing import tree_root
from .order import block_hash, check_order_acks, header_digest
from .proofs import Entry, contents_of
from .untrusted import Json, as_base64, as_digest, as_object, as_path, require
from .verdict import judge


class Slots:
    """Verifies the proofs of one read. It remembers the last chain, which later ones rely on."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._ordered: dict[int, bytes] = {}

    def entries(self, slot: int, proof: Json) -> list[Entry]:
        """What `proof` shows to be in `slot`. An invalid batch holds nothing."""
        as_object(proof, {"header", "body"} | {"chain"}.intersection(proof))
        if "chain" in proof:
            self._ordered = _ordered(self._cluster, proof["chain"])
        header, body = proof["header"], proof["body"]
        require(len(body) == 1, "a slot has one body")
        require(self._ordered.get(slot) == header_digest(header), f"that is not slot {slot}")
        if "checkpoint" in body:
            return self._checkpointed(slot, header, as_object(body["checkpoint"], ["log", "batch"]))
        if "chunks" in body:
            batch = judge(self._cluster, header, body["chunks"]) or b""
        else:
            batch = as_base64(body["batch"])
            fits = len(batch) == header["length"]
            clean = fits and root_of(self._cluster, batch) == as_digest(header["root"])
            require(clean, f"that is not the batch of slot {slot}")
        return [Entry(slot, *it) for it in transactions(batch, header["count"])]

    def _checkpointed(self, slot: int, header: Json, body: Json) -> list[Entry]:
        """What a checkpoint says of an unclean batch whose chunks are gone."""
        proven, count, root = contents_of(self._cluster, body["log"])
        require(proven == slot, f"the checkpoint's leaf is not that of slot {slot}")
        if body["log"]["leaf"]["contents"] is None:
            return []
        batch = as_base64(body["batch"])
        found = dict(transactions(batch, count))
        leaves = [found.get(index, b"") for index in range(count)]
        holds = len(batch) == header["length"] and tree_root(leaves) == root
        require(holds, f"that is not the mended batch of slot {slot}")
        return [Entry(slot, *it) for it in found.items()]


def _ordered(cluster: Cluster, chain: Json) -> dict[int, bytes]:
    """The digest of the header at each slot that `chain` proves."""
    ordered: dict[int, bytes] = {}
    last = None
    for link in as_object(chain, ["links", "acks"])["links"]:
        as_object(link, ["block", "headers"])
        block, headers = link["block"], as_path(link["headers"])
        require(last in (None, as_digest(block["parent"])), "the blocks do not form a chain")
        require(tree_root(headers) == as_digest(block["slots_root"]), "a block has other headers")
        last = block_hash(block)
        ordered.update(enumerate(headers, block["first_slot"]))
    if last is None:
        raise Unproven("the chain has no block")
    check_order_acks(cluster, last, chain["acks"])
    return ordered
