"""Headers (rule F5), blocks (rule F9), marks (rule X5) and acks (rule F7)."""

from .cluster import Cluster
from .handovers import SIGNATURE_BYTES
from .hashing import digest, join, path_root
from .kinds import kind_of
from .times import SlotTime, as_millis, as_minute, block_time
from .untrusted import Json, as_digest, as_hex, as_number, as_object, as_path, require

ORDER_ACK = 1
BEYOND_EPOCH = "its acks are of an epoch that had ended before that part of the log"
HEADER = "lane generation height parent length count root prints nonce".split()
BLOCK = "number parent first_slot slot_count slots_root tips_root cut".split()
PAYER = "account term previous elapsed topics signature".split()
DIGESTS = {"parent", "root", "prints", "nonce", "slots_root", "tips_root", "cut"}


def header_digest(header: Json) -> bytes:
    fields = _fields(as_object(header, HEADER, ["part"]), HEADER)
    part = _part(header["part"]) if "part" in header else b""
    return digest(b"tidelog/header/", fields, part)


def block_hash(block: Json) -> bytes:
    fields = _fields(as_object(block, BLOCK, ["accounts_root", "minute", "timing"]), BLOCK)
    table = as_digest(block["accounts_root"]) if "accounts_root" in block else b""
    minute = as_minute(block["minute"]) if "minute" in block else b""
    if not (time := block_time(block)).is_exact:
        return digest(b"tidelog/block/", fields, table, minute)
    timing = time.millis, time.is_checked, beat_of(block), as_number(block["timing"]["floor"])
    return digest(b"tidelog/timed-block/", *timing, fields, table, minute)


def beat_of(block: Json) -> int:
    return as_number(block["timing"]["beat"]) if "timing" in block else 0


def marked_leaf(header: bytes, mark: Json) -> bytes:
    """What `slots_root` has for a signed batch that counts, in place of its `header`'s digest."""
    as_object(mark, ["before", "account", "key", "topics"])
    counted = digest(b"tidelog/counted/", header, as_digest(mark["before"]))
    numbers = as_number(mark["account"]), as_number(mark["key"])
    return join(counted, *numbers, as_digest(mark["topics"]))


def ordered_header(cluster: Cluster, proof: Json) -> tuple[int, Json, int, SlotTime]:
    """The slot of an order proof, the header that it shows to be there, and the slot's kind and time."""
    as_object(proof, ["block", "acks", "slot", "header", "path"], ["before"])
    slot, block, header = as_number(proof["slot"]), proof["block"], proof["header"]
    check_order_acks(cluster, block, proof["acks"])
    leaf = header_digest(header)
    if is_marked := "before" in proof:
        payer = header["part"]["payer"]
        mark = {"account": payer["account"], "key": payer["term"]["key"], "topics": payer["topics"]}
        leaf = marked_leaf(leaf, {"before": proof["before"], **mark})
    index, path = slot - block["first_slot"], as_path(proof["path"])
    holds = path_root(leaf, index, block["slot_count"], path) == as_digest(block["slots_root"])
    require(holds, f"the block does not have that header in slot {slot}")
    return slot, header, kind_of(block, header, is_marked), block_time(block)


def barrier_slot(cluster: Cluster, challenge: bytes, proof: Json) -> int:
    """A slot that was ordered after `challenge` was drawn (rule O6)."""
    slot, header, _, _ = ordered_header(
        cluster, as_object(proof, ["order", "index", "count", "path"])["order"]
    )
    place = as_number(proof["index"]), as_number(proof["count"])
    fresh = path_root(challenge, *place, as_path(proof["path"])) == as_digest(header["nonce"])
    require(fresh, "the barrier does not answer the challenge")
    return slot


def check_order_acks(cluster: Cluster, block: Json, acks: list[Json]) -> None:
    """Requires f + 1 order acks on `block`, of an epoch that had not ended before it."""
    if last := cluster.check_acks(acks, ORDER_ACK, block_hash(block)):
        end_slot = block["first_slot"] + block["slot_count"]
        require(block["number"] <= last.number and end_slot <= last.end_slot, BEYOND_EPOCH)
        require(block_time(block).is_covered_by(last.time), BEYOND_EPOCH)
        require(beat_of(block) <= last.beat, BEYOND_EPOCH)


def _fields(fields: Json, names: list[str]) -> bytes:
    return join(*((as_digest if it in DIGESTS else as_number)(fields[it]) for it in names))


def _part(part: Json) -> bytes:
    [(name, value)] = part.items()
    if name == "charter":
        return join(2, as_digest(value))
    if name == "plain":
        return join(4, as_millis(value))
    if name == "tick":
        as_object(value, ["beat", "timestamp"])
        return join(5, as_number(value["beat"]), as_millis(value["timestamp"]))
    if name == "consent":
        return join(6, as_number(value))
    payer = as_object(as_object(part, ["payer"])["payer"], PAYER, ["context"])
    term, context = as_object(payer["term"], ["key", "counter"]), []
    if "context" in payer:
        given = as_object(payer["context"], ["timestamp", "height", "parties"])
        context = [
            as_millis(given["timestamp"]),
            *map(as_number, [given["height"], given["parties"]]),
        ]
    return join(
        3 if context else 1,
        *map(as_number, [payer["account"], term["key"], term["counter"]]),
        as_digest(payer["previous"]),
        as_number(payer["elapsed"]),
        *context,
        as_digest(payer["topics"]),
        as_hex(payer["signature"], SIGNATURE_BYTES),
    )
