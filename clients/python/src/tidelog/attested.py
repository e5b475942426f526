"""Verifying a page of a topic that rests on attestations (rules U5 and X15)."""

from collections.abc import Container, Mapping
from itertools import pairwise

from .cluster import Cluster, has_signed
from .handovers import SIGNATURE_BYTES
from .hashing import join, whole_branch
from .kinds import COUNTED, LEGACY, PLAIN
from .order import block_hash
from .proofs import Held
from .times import block_time
from .topics import NO_TOPICS, topics_root
from .untrusted import Json, as_digest, as_hex, as_list, as_number, as_object, as_path, require

ATTEST = 9


def block_part(
    block: Json, first: int, topic: bytes, part: Json, faulty: Container[tuple[int, int]]
) -> tuple[list[Held], bytes]:
    """What `part` claims of the slots of a proven `block` from `first` on, and the root to attest to.

    Each must list what its payer has signed, unless that account's key is proven `faulty`.
    """
    as_object(part, ["slots", "order_path", "topics_path"])
    ordered, attested, found = {}, {}, []
    for slot, given in enumerate(as_list(part["slots"]), first):
        at = slot - block["first_slot"]
        if "marked" in given:
            names = ["counted", "account", "key", "proof"]
            fields = as_object(as_object(given, ["marked"])["marked"], names, ["signed"])
            attested[at], entries = topics_root(slot, topic, fields["proof"])
            signed = as_digest(fields["signed"]) if "signed" in fields else attested[at]
            key = as_number(fields["account"]), as_number(fields["key"])
            is_settled = signed == attested[at] or key in faulty
            require(is_settled, f"slot {slot} lists other payments than their payer has signed")
            kind, ordered[at] = COUNTED + key[0], join(as_digest(fields["counted"]), *key, signed)
        else:
            kind, optional = (PLAIN, []) if "accounts_root" in block else (LEGACY, ["unsigned"])
            fields = as_object(as_object(given, ["unmarked"])["unmarked"], ["header"], optional)
            ordered[at], attested[at], entries = as_digest(fields["header"]), NO_TOPICS, []
            if "unsigned" in fields:
                attested[at], entries = topics_root(slot, topic, fields["unsigned"])
        require(all(a.index < b.index for a, b in pairwise(entries)), "payments are out of order")
        found.append(Held(kind, entries, block_time(block)))
    root = whole_branch(ordered, block["slot_count"], as_path(part["order_path"])).root
    require(
        root == as_digest(block["slots_root"]), f"the block has other marks from slot {first} on"
    )
    return found, whole_branch(attested, block["slot_count"], as_path(part["topics_path"])).root


def as_node(value: object) -> int:
    require(as_number(value) < 1 << 16, "a node's id is out of range")
    return as_number(value)


def attesters(
    epoch: Cluster, keys: Mapping[int, bytes], block: Json, root: bytes, words: list[Json]
) -> list[bytes]:
    """Those of these nodes' `keys` that attest to `root` for `block`. Each one's first word counts."""
    first: dict[int, tuple[bytes, bytes]] = {}
    for node, word in map(as_list, as_list(words)):
        as_number(as_object(word, ["end", "topics", "signature"])["end"])
        said = as_digest(word["topics"]), as_hex(word["signature"], SIGNATURE_BYTES)
        first.setdefault(as_node(node), said)
    message = epoch.statement(ATTEST, block_hash(block), root)
    return [
        keys[node]
        for node, (topics, signature) in first.items()
        if node in keys and topics == root and has_signed(keys[node], message, signature)
    ]
