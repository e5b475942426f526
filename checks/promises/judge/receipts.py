"""Verifies a receipt by rules F1, F2, F5, F7 and F9 to F11 of docs/protocol.md.

It uses no code of the clients, so that it can disagree with them. Of a page receipt, the pages are
left to `tidelog verify` and to the final log.
"""

import hashlib
from base64 import b64decode

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

LEAF, INNER = b"\0", b"\1"
# The kinds of statement that validators sign.
BLOCK, CHECKPOINT = 1, 2


def is_signed(cluster: dict, receipt: dict) -> bool:
    """Whether its paths lead up to a statement that f + 1 validators have signed."""
    follow = _to_checkpoint if receipt["proof"].get("compact") else _to_block
    leads_up, signed, acks = follow(receipt)
    statement = _digest(b"tidelog/statement/", cluster["fingerprint"], cluster["epoch"], *signed)
    members = cluster["validator"]
    signers = {
        it["signer"]
        for it in acks
        if _verifies(members[it["signer"]]["signing_key"], statement, it["signature"])
    }
    return leads_up and len(signers) > (len(members) - 1) // 3


def _to_checkpoint(receipt):
    compact, slot = receipt["proof"]["compact"], receipt["slot"]
    proof = compact["log"]
    contents, (slots, root) = proof["leaf"]["contents"], _pick(proof["checkpoint"], "slots root")
    transaction = _digest(LEAF, b64decode(receipt["transaction"]))
    batch_root = _climb(transaction, receipt["index"], contents["count"], compact["path"])
    leaf = _digest(LEAF, slot, proof["leaf"]["header"], 1, *_pick(contents, "count root topics"))
    leads_up = batch_root == contents["root"] and _climb(leaf, slot, slots, proof["path"]) == root
    return leads_up, [CHECKPOINT, slots, root], proof["acks"]


def _to_block(receipt):
    proof = receipt["proof"]["pages"]["order"]
    block = proof["block"]
    of_header = _pick(
        proof["header"], "lane generation height parent length count root prints nonce"
    )
    of_block = _pick(block, "number parent first_slot slot_count slots_root tips_root cut")
    leaf = _digest(LEAF, _digest(b"tidelog/header/", *of_header))
    root = _climb(leaf, receipt["slot"] - block["first_slot"], block["slot_count"], proof["path"])
    signed = [BLOCK, _digest(b"tidelog/block/", *of_block)]
    return root == block["slots_root"], signed, proof["acks"]


def _pick(record: dict, names: str) -> list:
    return [record[name] for name in names.split()]


def _digest(*parts: int | str | bytes) -> str:
    """SHA-256, in hex. A number takes eight bytes, and text is hex."""
    hashed = hashlib.sha256()
    for it in parts:
        it = it.to_bytes(8, "big") if isinstance(it, int) else it
        hashed.update(bytes.fromhex(it) if isinstance(it, str) else it)
    return hashed.hexdigest()


def _climb(node: str, index: int, size: int, path: list[str]) -> str | None:
    """The root of a tree of `size` leaves, unless the path is too long."""
    path = list(path)
    while size > 1:
        if index % 2 or index + 1 < size:
            sibling = path.pop(0) if path else ""
            node = _digest(INNER, sibling, node) if index % 2 else _digest(INNER, node, sibling)
        index, size = index // 2, (size + 1) // 2
    return None if path else node


def _verifies(key: str, message: str, signature: str) -> bool:
    try:
        VerifyKey(bytes.fromhex(key)).verify(bytes.fromhex(message), bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True
