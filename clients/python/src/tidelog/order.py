"""Headers (rule F5), blocks (rule F9) and acks (rule F7)."""

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .cluster import Cluster
from .errors import Unproven
from .hashing import digest, path_root
from .untrusted import Json, as_digest, as_hex, as_list, as_number, as_object, as_path, require

ORDER_ACK = 1
SIGNATURE_BYTES = 64
HEADER = "lane generation height parent length count root prints nonce".split()
BLOCK = "number parent first_slot slot_count slots_root tips_root cut".split()
DIGESTS = {"parent", "root", "prints", "nonce", "slots_root", "tips_root", "cut"}


def header_digest(header: Json) -> bytes:
    return _hash(b"tidelog/header/", header, HEADER)


def block_hash(block: Json) -> bytes:
    return _hash(b"tidelog/block/", block, BLOCK)


def ordered_header(cluster: Cluster, proof: Json) -> tuple[int, Json]:
    """The slot of an order proof, and the header that it shows to be there."""
    as_object(proof, ["block", "acks", "slot", "header", "path"])
    slot, block, header = as_number(proof["slot"]), proof["block"], proof["header"]
    check_order_acks(cluster, block_hash(block), proof["acks"])
    index, path = slot - block["first_slot"], as_path(proof["path"])
    found = path_root(header_digest(header), index, block["slot_count"], path)
    holds = found == as_digest(block["slots_root"])
    require(holds, f"the block does not have that header in slot {slot}")
    return slot, header


def barrier_slot(cluster: Cluster, challenge: bytes, proof: Json) -> int:
    """A slot that was ordered after `challenge` was drawn (rule O6)."""
    slot, header = ordered_header(
        cluster, as_object(proof, ["order", "index", "count", "path"])["order"]
    )
    place = as_number(proof["index"]), as_number(proof["count"])
    fresh = path_root(challenge, *place, as_path(proof["path"])) == as_digest(header["nonce"])
    require(fresh, "the barrier does not answer the challenge")
    return slot


def check_order_acks(cluster: Cluster, block: bytes, acks: list[Json]) -> None:
    """Requires f + 1 order acks on the block with this hash."""
    check_acks(cluster, cluster.statement(ORDER_ACK, block), acks)


def check_acks(cluster: Cluster, statement: bytes, acks: list[Json]) -> None:
    """Requires that f + 1 validators have signed `statement`, and that no ack is false."""
    signers = {
        as_number(as_object(ack, ["signer", "signature"])["signer"]) for ack in as_list(acks)
    }
    needed = cluster.f + 1
    require(len(signers) >= needed, f"{len(signers)} validators ack it, and {needed} must")
    require(len(signers) == len(acks), "an ack is repeated")
    for ack in acks:
        key = VerifyKey(cluster.signing_keys[ack["signer"]])
        try:
            key.verify(statement, as_hex(ack["signature"], SIGNATURE_BYTES))
        except CryptoError:
            raise Unproven(f"the ack of validator {ack['signer']} does not verify") from None


def _hash(label: bytes, fields: Json, names: list[str]) -> bytes:
    as_object(fields, names)
    return digest(label, *((as_digest if it in DIGESTS else as_number)(fields[it]) for it in names))
