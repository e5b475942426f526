"""Verifying the slots of a read against order acks (rule O7)."""

from typing import NamedTuple

from .batch import transactions
from .cluster import Cluster
from .errors import Unproven
from .hashing import tree_root
from .kinds import kind_of
from .order import block_hash, check_order_acks, header_digest, marked_leaf
from .proofs import Entry, Held, contents_of
from .times import block_time
from .untrusted import Json, as_base64, as_digest, as_object, as_path, require
from .verdict import judge_whole


class Ordered(NamedTuple):
    """What a chain says of one slot."""

    header: bytes
    block: Json
    is_marked: bool


class Slots:
    """Verifies the proofs of one read. It remembers the last chain, which later ones rely on."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._ordered: dict[int, Ordered] = {}

    def entries(self, slot: int, proof: Json) -> list[Entry]:
        """What `proof` shows to be in `slot`. An invalid batch holds nothing."""
        return self.held(slot, proof).entries

    def held(self, slot: int, proof: Json) -> Held:
        """The same, with the slot's kind."""
        as_object(proof, ["header", "body"], ["chain"])
        if "chain" in proof:
            self._ordered = _ordered(self._cluster, proof["chain"])
        header, body = proof["header"], proof["body"]
        require(len(body) == 1, "a slot has one body")
        ordered = self._ordered.get(slot)
        if ordered is None or ordered.header != header_digest(header):
            raise Unproven(f"that is not slot {slot}")
        kind = kind_of(ordered.block, header, ordered.is_marked)
        return Held(kind, self._judged(slot, header, body), block_time(ordered.block))

    def _judged(self, slot: int, header: Json, body: Json) -> list[Entry]:
        if "checkpoint" in body:
            return self._checkpointed(slot, header, as_object(body["checkpoint"], ["log", "batch"]))
        batch = judge_whole(self._cluster.code_of(slot), slot, header, body)
        return [Entry(slot, *it) for it in transactions(batch, header["count"])]

    def _checkpointed(self, slot: int, header: Json, body: Json) -> list[Entry]:
        """What a checkpoint says of an unclean batch whose chunks are gone."""
        proven, _, _, count, root = contents_of(self._cluster, body["log"])
        require(proven == slot, f"the checkpoint's leaf is not that of slot {slot}")
        if body["log"]["leaf"]["contents"] is None:
            return []
        batch = as_base64(body["batch"])
        found = dict(transactions(batch, count))
        leaves = [found.get(index, b"") for index in range(count)]
        holds = len(batch) == header["length"] and tree_root(leaves) == root
        require(holds, f"that is not the mended batch of slot {slot}")
        return [Entry(slot, *it) for it in found.items()]


def _ordered(cluster: Cluster, chain: Json) -> dict[int, Ordered]:
    """What `chain` proves of each of its slots."""
    ordered: dict[int, Ordered] = {}
    last = None
    for link in as_object(chain, ["links", "acks"])["links"]:
        as_object(link, ["block", "headers"], ["marks"])
        block, headers = link["block"], as_path(link["headers"])
        require(last in (None, as_digest(block["parent"])), "the blocks do not form a chain")
        places = [*map(str, range(len(headers)))]
        marks = as_object(link.get("marks", {}), [], places)
        leaves = [
            marked_leaf(it, marks[at]) if at in marks else it
            for at, it in zip(places, headers, strict=True)
        ]
        require(tree_root(leaves) == as_digest(block["slots_root"]), "a block has other headers")
        last = block_hash(block)
        for at, header in enumerate(headers):
            ordered[block["first_slot"] + at] = Ordered(header, block, str(at) in marks)
    if last is None:
        raise Unproven("the chain has no block")
    check_order_acks(cluster, block, chain["acks"])
    return ordered
