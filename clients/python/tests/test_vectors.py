"""The specification's golden vectors, and what must not pass for them."""

import copy
import json
from base64 import b64decode, b64encode
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import jsonpatch
import pytest

from tidelog import Cluster, Entry, Unproven, verify
from tidelog.batch import root_of
from tidelog.hashing import join, path_root, tree_root
from tidelog.pages import Pages
from tidelog.reads import Slots
from tidelog.untrusted import untrusted
from tidelog.verdict import judge

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())
CLUSTER = Cluster.of(VECTORS["charter"], VECTORS["charter"]["members"])
RECEIPT = VECTORS["compact_receipt"]
READ = VECTORS["read_of_slot_1"]
TEXTS = json.loads((Path(__file__).parents[3] / "docs/vectors/texts.json").read_text())


def alterations(value):
    """Every copy of a JSON value in which one number, one character or one element is changed."""
    if isinstance(value, int):
        yield from (value + 1, value - 1, float(value), None)
    elif isinstance(value, str):
        for i, old in enumerate(value):
            yield value[:i] + ("0" if old != "0" else "1") + value[i + 1 :]
    elif isinstance(value, list):
        for i, element in enumerate(value):
            yield value[:i] + value[i + 1 :]
            yield from (value[:i] + [new] + value[i + 1 :] for new in alterations(element))
    else:
        for key, element in value.items():
            yield from ({**value, key: new} for new in [None, *alterations(element)])


def test_another_epoch_is_another_cluster():
    charter = {**VECTORS["charter"], "epoch": 1}
    assert Cluster.of(charter, charter["members"]).id != CLUSTER.id


def test_the_cluster_id_and_a_statement():
    assert CLUSTER.id.hex() == VECTORS["cluster_id"]
    order_ack = CLUSTER.statement(1, bytes.fromhex(VECTORS["block_hash"]))
    assert order_ack.hex() == VECTORS["order_ack_message"]


def test_the_tree_of_chunks():
    root, length = bytes.fromhex(VECTORS["header"]["root"]), VECTORS["header"]["length"]
    chunks = [bytes.fromhex(chunk["data"]) for chunk in VECTORS["chunks"]]
    leaves = [join(length, tree_root([chunk[:64], chunk[64:]])) for chunk in chunks]
    assert tree_root(leaves) == root
    for index, chunk in enumerate(VECTORS["chunks"]):
        path = [bytes.fromhex(sibling) for sibling in chunk["path"]]
        assert path_root(leaves[index], index, len(chunks), path) == root


def test_the_compact_receipt_proves_its_transaction():
    assert verify(CLUSTER, RECEIPT) == Entry(slot=1, index=1, data=b"pay bob 20")


def test_no_altered_receipt_verifies():
    altered = list(alterations(RECEIPT))
    assert len(altered) > 600
    for receipt in altered:
        with pytest.raises(Unproven):
            verify(CLUSTER, receipt)


def test_one_validator_acking_twice_is_not_two():
    receipt = copy.deepcopy(RECEIPT)
    acks = receipt["proof"]["compact"]["log"]["acks"]
    acks[1] = acks[0]
    with pytest.raises(Unproven, match="1 validators ack it"):
        verify(CLUSTER, receipt)


def test_a_receipt_proves_nothing_in_another_cluster():
    with pytest.raises(Unproven, match="does not verify"):
        verify(replace(CLUSTER, id=bytes(32)), RECEIPT)


@pytest.mark.parametrize("published", VECTORS["roots_of_150000_bytes_counting_mod_251"])
def test_a_batch_has_the_published_root_at_every_size_of_cluster(published):
    cluster = replace(CLUSTER, signing_keys=[b""] * published["n"])
    assert root_of(cluster, bytes(it % 251 for it in range(150_000))).hex() == published["root"]


def test_a_slot_is_read_from_its_proof_and_its_chain_serves_the_next():
    slots, unchained = Slots(CLUSTER), {key: READ[key] for key in ("header", "body")}
    with pytest.raises(Unproven, match="not slot 1"):
        slots.entries(1, unchained)
    assert slots.entries(1, READ)[1] == Entry(slot=1, index=1, data=b"pay bob 20")
    assert len(slots.entries(1, unchained)) == 3
    with pytest.raises(Unproven, match="not slot 0"):
        slots.entries(0, READ)


def test_no_altered_proof_of_a_slot_is_read_as_anything_else():
    true, accepted = Slots(CLUSTER).entries(1, READ), 0
    for proof in alterations(READ):
        with suppress(Unproven), untrusted():
            assert Slots(CLUSTER).entries(1, proof) == true
            accepted += 1
    # The chain holds without its first block.
    assert accepted <= 1


def test_a_mended_batch_is_read_only_as_its_checkpoint_has_it():
    def read(batch):
        body = {"checkpoint": {"log": RECEIPT["proof"]["compact"]["log"], "batch": batch}}
        return Slots(CLUSTER).entries(1, {**READ, "body": body})

    batch = READ["body"]["batch"]
    assert read(batch) == Slots(CLUSTER).entries(1, READ)
    for other in ("", batch.replace("cGF5", "cGF6", 1)):
        with pytest.raises(Unproven, match="not the mended batch"):
            read(other)


def test_the_page_receipt_proves_its_transaction_and_no_altered_one_verifies():
    receipt = VECTORS["page_receipt"]
    assert verify(CLUSTER, receipt) == Entry(slot=1, index=1, data=b"pay bob 20")
    for altered in alterations(receipt):
        with pytest.raises(Unproven):
            verify(CLUSTER, altered)


@pytest.mark.parametrize("published", VECTORS["page_proofs_in_200_transactions"])
def test_a_page_proof_holds_at_every_size_of_cluster_and_only_as_it_is(published):
    cluster, proof = replace(CLUSTER, signing_keys=[b""] * published["n"]), published["pages"]
    claimed = {it: bytes([it]) * (1 + 37 * it % 400) for it in published["indices"]}
    Pages(cluster, published["header"], claimed, proof)

    def changed(part, change):
        return {**proof, part: b64encode(change(b64decode(proof[part]))).decode()}

    def flip(data):
        return data[:-1] + bytes([data[-1] ^ 1])

    for why, false in [
        ("not under the root", changed("bytes", flip)),
        ("too many bytes", changed("bytes", lambda it: it + b"\0")),
        ("too few bytes", changed("bytes", lambda it: it[:-1])),
        ("not have these fingerprints", changed("fingerprints", flip)),
        ("wrong size", changed("fingerprints", lambda it: it + bytes(32))),
        ("too long", {**proof, "path": proof["path"] * 2}),
        ("too short", {**proof, "path": proof["path"][1:]}),
    ]:
        with pytest.raises(Unproven, match=why), untrusted():
            Pages(cluster, published["header"], claimed, false)
    for why, header, false in [
        ("not well formed", {"count": 20_000}, claimed),
        ("no such index", {}, {200: b"x"}),
        ("of that length", {}, {**claimed, 97: claimed[97][1:]}),
    ]:
        with pytest.raises(Unproven, match=why):
            Pages(cluster, published["header"] | header, false, proof)


@pytest.mark.parametrize("published", VECTORS["reads_of_the_batch_when_miscoded"])
def test_a_miscoded_batch_has_the_published_verdict_and_needs_all_its_chunks_true(published):
    cluster = replace(CLUSTER, signing_keys=[b""] * published["n"])
    header, chunks = published["header"], published["body"]["chunks"]
    batch = bytes.fromhex(VECTORS["batch"]) if published["valid"] else None
    assert judge(cluster, header, chunks) == batch

    (holder, chunk), *rest = chunks
    for key in ("path", "row_path"):
        with pytest.raises(Unproven, match="not under both roots"):
            judge(cluster, header, [[holder, {**chunk, key: chunk[key][::-1]}], *rest])
    with pytest.raises(Unproven, match="are needed"):
        judge(cluster, header, [rest[0], *rest])


@pytest.mark.parametrize("case", TEXTS, ids=lambda it: it["name"])
def test_a_receipt_holds_only_in_the_published_spellings(case):
    receipt = VECTORS[case["receipt"]]
    if "array" in case:
        pointer, fields = case["array"]
        values = [jsonpatch.JsonPointer(pointer).resolve(receipt)[it] for it in fields]
        patch = [{"op": "replace", "path": pointer, "value": values}]
        receipt = jsonpatch.apply_patch(receipt, patch)
    text = json.dumps(receipt, separators=(",", ":")).replace(*case.get("replace", ["", ""]), 1)
    encoded = text.encode("utf-16-le" if case.get("utf16") else "utf-8")
    if case["holds"]:
        verify(CLUSTER, encoded)
    else:
        with pytest.raises(Unproven):
            verify(CLUSTER, encoded)
