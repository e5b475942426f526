"""Verifies receipts, and finds the batches that count, by docs/internals/protocol.md: F1 to F11 and X2 to X5.

It uses no code of the product, so that it can disagree with it. A receipt's pages or whole batch are left
to `tidelog verify` and to the final log.
"""

import hashlib
from base64 import b64decode

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from promises.harness.record import MINUTE_MS, block

LEAF, INNER = b"\0", b"\1"
# The kinds of statement that validators sign.
BLOCK, CHECKPOINT = 1, 2
# The numbers of the kinds of slot. That of a counted one has its account added.
KINDS, COUNTED = {None: 0, "plain": 1, "stale": 2}, 3
ZERO = "00" * 32


def follow_chains(epoch_of, headers: dict[int, dict]) -> dict[int, dict]:
    """By slot, the mark of each batch that counts. `epoch_of(slot)` has the payers of that time."""
    terms, chains, marks = {}, {}, {}
    for slot, header in sorted(headers.items()):
        if not (part := header.get("part", {}).get("payer")):
            continue
        account, term = part["account"], _pick(part["term"], "key counter")
        before, newest = chains.get(account, ZERO), terms.get(account)
        extends = term == newest and part["previous"] == before
        takes_over = header["length"] == header["count"] == 0 and (not newest or term > newest)
        if (extends or takes_over) and (digest := _digest_that_may_count(epoch_of(slot), header)):
            terms[account], chains[account] = term, digest_of(b"tidelog/chain/", before, digest)
            marks[slot] = _mark(part, before)
    return marks


def kind_proven(epochs, receipt: dict) -> int | None:
    """The kind of its slot, if its paths lead up to a statement that f + 1 of one epoch have signed."""
    follow = _to_checkpoint if receipt["proof"].get("compact") else _to_block
    kind, signed, acks = follow(epochs.of_slot(receipt["slot"]), receipt)
    cluster = epochs.numbered(epoch_that_signed(receipt))
    if not cluster or receipt["slot"] >= cluster["end"]:
        return None
    statement = statement_hash(cluster, *signed)
    messages = [digest_of(b"tidelog/with-payers/", statement, _payers_fingerprint(cluster))]
    # An ack from before the cluster had payers covers no slot that counts.
    if kind is None or kind < COUNTED:
        messages.append(statement)
    return kind if len(signers(cluster, acks, messages)) > most_faulty(cluster) else None


def epoch_that_signed(receipt: dict) -> int:
    [proof] = receipt["proof"].values()
    return (proof.get("order") or proof["log"])["acks"][0].get("epoch", 0)


def time_in(receipt: dict) -> int:
    [proof] = receipt["proof"].values()
    if "order" in proof:
        return block(proof["order"]["block"]).time
    leaf = proof["log"]["leaf"]
    return leaf["exact"]["time"] if "exact" in leaf else leaf.get("minute", 0) * MINUTE_MS


def most_faulty(cluster: dict) -> int:
    return (len(cluster["validator"]) - 1) // 3


def signers(cluster: dict, acks: list[dict], messages: list[str]) -> set[int]:
    """The seats that have signed one of these."""
    return {
        it["signer"]
        for it in acks
        for message in messages
        if _verifies(cluster["validator"][it["signer"]]["signing_key"], message, it["signature"])
    }


def statement_hash(cluster: dict, kind: int, *fields) -> str:
    return digest_of(b"tidelog/statement/", cluster["fingerprint"], cluster["epoch"], kind, *fields)


def block_hash(block: dict) -> str:
    names = "number parent first_slot slot_count slots_root tips_root cut"
    names += " accounts_root" * ("accounts_root" in block) + " minute" * ("minute" in block)
    label = [b"tidelog/block/"]
    if "timing" in block:
        label = [b"tidelog/timed-block/", *_pick(block["timing"], "time checked beat floor")]
    return digest_of(*label, *_pick(block, names))


def _payers_fingerprint(cluster):
    payers, fields = sorted(cluster.get("payer", []), key=lambda it: it["account"]), []
    for payer in payers:
        fields += [payer["account"], digest_of(payer["name"].encode()), len(payer["key"])]
        fields += [field for key in payer["key"] for field in _pick(key, "number public")]
    of_payers = digest_of(b"tidelog/payers/", len(payers), *fields)
    if not cluster["parties"]:
        return of_payers
    return digest_of(b"tidelog/with-parties/", of_payers, cluster["parties"])


def _to_checkpoint(_, receipt):
    compact, slot = receipt["proof"]["compact"], receipt["slot"]
    proof = compact["log"]
    contents, (slots, root) = proof["leaf"]["contents"], _pick(proof["checkpoint"], "slots root")
    transaction = digest_of(LEAF, b64decode(receipt["transaction"]))
    batch_root = _climb(transaction, receipt["index"], contents["count"], compact["path"])
    kind = proof["leaf"].get("kind")
    kind = COUNTED + kind["counted"] if isinstance(kind, dict) else KINDS[kind]
    label = [b"tidelog/slot/", kind] if kind else []
    of_slot = slot, proof["leaf"]["header"], 1, *_pick(contents, "count root topics")
    time = [proof["leaf"]["minute"]] if "minute" in proof["leaf"] else []
    if exact := proof["leaf"].get("exact"):
        label, time = [b"tidelog/timed-slot/", kind], _pick(exact, "time checked")
    leaf = digest_of(LEAF, *label, *of_slot, *time)
    leads_up = batch_root == contents["root"] and _climb(leaf, slot, slots, proof["path"]) == root
    return kind if leads_up else None, [CHECKPOINT, slots, root], proof["acks"]


def _to_block(cluster, receipt):
    proof = (receipt["proof"].get("pages") or receipt["proof"]["whole"])["order"]
    block, header = proof["block"], proof["header"]
    of_header = _pick(header, "lane generation height parent length count root prints nonce")
    kind = KINDS["plain" if "accounts_root" in block else None]
    if part := header.get("part", {}).get("payer"):
        of_header += [3 if "context" in part else 1, *_of_part(part), part["signature"]]
        kind = KINDS["stale"]
    elif "part" in header:
        of_header += [4, header["part"]["plain"]]
    held = [digest_of(b"tidelog/header/", *of_header)]
    if "before" in proof:
        counted = digest_of(b"tidelog/counted/", *held, proof["before"])
        held = [counted, *_pick(_mark(part, proof["before"]), "account key topics")]
        kind = COUNTED + part["account"] if _signed_digest(cluster, header) else None
    place = receipt["slot"] - block["first_slot"]
    root = _climb(digest_of(LEAF, *held), place, block["slot_count"], proof["path"])
    signed = [BLOCK, block_hash(block)]
    return kind if root == block["slots_root"] else None, signed, proof["acks"]


def _mark(part: dict, before: str) -> dict:
    key = part["term"]["key"]
    return {"before": before, "account": part["account"], "key": key, "topics": part["topics"]}


def _of_part(part: dict) -> list:
    term = _pick(part["term"], "key counter")
    context = _pick(part["context"], "timestamp height parties") if "context" in part else []
    return [part["account"], *term, *_pick(part, "previous elapsed"), *context, part["topics"]]


def _digest_that_may_count(cluster: dict, header: dict) -> str | None:
    """As `_signed_digest`, if the batch also has its epoch's format and names the present parties."""
    context = header["part"]["payer"].get("context")
    has_format = bool(context) == (cluster["protocol"] >= 5)
    names_parties = (
        not context or header["length"] == 0 or context["parties"] == cluster["changed_in"]
    )
    return _signed_digest(cluster, header) if has_format and names_parties else None


def _signed_digest(cluster: dict, header: dict) -> str | None:
    """The digest of a signed batch, if the key that the cluster file lists for it has signed that."""
    part, n = header["part"]["payer"], len(cluster["validator"])
    of_batch = _pick(header, "length count root prints")
    signed = cluster["fingerprint"], n, 2 if "context" in part else 1, *_of_part(part), *of_batch
    digest = digest_of(b"tidelog/signed/", *signed)
    keys = [key for it in cluster["payer"] if it["account"] == part["account"] for key in it["key"]]
    listed = [it["public"] for it in keys if it["number"] == part["term"]["key"]]
    return digest if any(_verifies(it, digest, part["signature"]) for it in listed) else None


def _pick(record: dict, names: str) -> list:
    return [record[name] for name in names.split()]


def digest_of(*parts: int | str | bytes) -> str:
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
            node = digest_of(INNER, sibling, node) if index % 2 else digest_of(INNER, node, sibling)
        index, size = index // 2, (size + 1) // 2
    return None if path else node


def _verifies(key: str, message: str, signature: str) -> bool:
    try:
        VerifyKey(bytes.fromhex(key)).verify(bytes.fromhex(message), bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True
