"""Verifying the slots of a read against order acks (rule O7)."""

from .batch import transactions
from .cluster import Cluster
from .errors import Unproven
from .hashing import tree_root
from .order import block_hash, check_order_acks, header_digest
from .proofs import Entry
from .untrusted import Json, as_digest, as_list, as_object, as_path, require
from .verdict import batch_in


class Slots:
    """Verifies the proofs of one read. It remembers the last chain, which later ones rely on."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._ordered: dict[int, bytes] = {}

    def entries(self, slot: int, proof: Json) -> list[Entry]:
        """What `proof` shows to be in `slot`. An invalid batch holds nothing."""
        as_object(proof, {"header", "body"} | {"chain"}.intersection(proof))
        if "chain" in proof:
            self._ordered = ordered_headers(self._cluster, proof["chain"])
        header = proof["header"]
        require(self._ordered.get(slot) == header_digest(header), f"that is not slot {slot}")
        batch = batch_in(self._cluster, header, proof["body"]) or b""
        return [Entry(slot, *it) for it in transactions(batch, header["count"])]


def ordered_headers(cluster: Cluster, chain: Json) -> dict[int, bytes]:
    """The digest of the header at each slot that `chain` proves."""
    ordered: dict[int, bytes] = {}
    last = None
    for link in as_list(as_object(chain, ["links", "acks"])["links"]):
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
