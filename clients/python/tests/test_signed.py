"""docs/vectors/signed.json: a log that crosses the start of signing, and what a liar cannot make of it."""

import json
from base64 import b64encode
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from test_vectors import alterations

from tidelog import Cluster, Refused, UnknownPayer, Unproven, verify, verify_payment
from tidelog.entries import counted
from tidelog.envelopes import Envelope
from tidelog.hashing import digest
from tidelog.kinds import COUNTED, LEGACY, PLAIN, STALE, kind_in
from tidelog.order import block_hash, header_digest
from tidelog.proofs import slot_leaf
from tidelog.reads import Slots
from tidelog.topics import topic_page
from tidelog.untrusted import untrusted

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors/signed.json").read_text())
CLUSTER = Cluster.of(VECTORS["charter"], VECTORS["charter"]["members"])
SLOTS, RECEIPTS = VECTORS["slots"], VECTORS["receipts"]
PAID = [it["receipt"] for it in RECEIPTS if it["holds"] and it["receipt"]["slot"] == 4]


def proof_of(slot, chain=VECTORS["chain"]):
    batch = b64encode(bytes.fromhex(SLOTS[slot]["batch"])).decode()
    return {"chain": chain, "header": SLOTS[slot]["header"], "body": {"batch": batch}}


LOG = [Slots(CLUSTER).held(slot, proof_of(slot)) for slot in range(len(SLOTS))]


def lines(entries):
    return [(it.slot, it.index, it.payer, it.key) for it in entries]


def test_the_cluster_id_names_the_protocol_and_not_the_payers():
    charter = VECTORS["charter"]
    signed_only = {**charter, "rules": {**charter["rules"], "protocol": 2, "payers": []}}
    assert (CLUSTER.id.hex(), CLUSTER.payers) == (VECTORS["cluster_id"], {0: "acme", 7: "bolt"})
    founded = Cluster.of(signed_only, charter["members"])
    assert founded.id.hex() == VECTORS["cluster_id_under_protocol_2"]


def test_blocks_headers_and_leaves_have_the_published_hashes():
    for it in VECTORS["blocks"]:
        assert block_hash(it["block"]).hex() == it["hash"]
    for slot, it in enumerate(SLOTS):
        header, fields = header_digest(it["header"]), it["leaf"]["contents"]
        contents = fields["count"], bytes.fromhex(fields["root"]), bytes.fromhex(fields["topics"])
        leaf = digest(b"\0", slot_leaf(slot, kind_in(it["leaf"]), header, contents))
        assert (header.hex(), leaf.hex()) == (it["header_digest"], it["leaf_hash"])


def test_a_chain_of_blocks_gives_each_slot_the_kind_of_its_leaf():
    kinds = [it.kind for it in LOG]
    assert kinds == [kind_in(it["leaf"]) for it in SLOTS]
    assert set(kinds) == {LEGACY, PLAIN, STALE, COUNTED, COUNTED + 7}


@pytest.mark.parametrize("published", VECTORS["envelopes"])
def test_an_envelope_is_read_as_published(published):
    topics = tuple(it.encode() for it in published["topics"])
    fields = published["key"].encode(), topics, published["data"].encode()
    assert Envelope.parse(bytes.fromhex(published["bytes"])) == Envelope(
        published["cancellation"], *fields
    )


@pytest.mark.parametrize("published", VECTORS["not_envelopes"])
def test_what_only_starts_like_an_envelope_is_none(published):
    assert Envelope.parse(bytes.fromhex(published)) is None


@pytest.mark.parametrize("published", RECEIPTS, ids=range(len(RECEIPTS)))
def test_a_receipt_holds_only_where_its_transaction_means_something(published):
    if published["holds"]:
        assert verify(CLUSTER, published["receipt"]).slot == published["receipt"]["slot"]
    else:
        with pytest.raises(Unproven, match="does not count there"):
            verify(CLUSTER, published["receipt"])


@pytest.mark.parametrize("receipt", PAID[:2], ids=["one kind", "the other"])
def test_a_receipt_names_its_payer_and_no_altered_one_verifies(receipt):
    payment = verify_payment(CLUSTER, receipt)
    assert (payment.payer, payment.key) == ("acme", b"invoice-1")
    with pytest.raises(UnknownPayer, match="current file"):
        verify_payment(replace(CLUSTER, payers={7: "bolt"}), receipt)
    for altered in alterations(receipt):
        with pytest.raises(Unproven):
            verify(CLUSTER, altered)


@pytest.mark.parametrize("receipt", PAID[:2], ids=["one kind", "the other"])
def test_no_receipt_verifies_with_another_name_for_its_payer(receipt):
    charter = json.loads(json.dumps(VECTORS["charter"]).replace('"acme"', '"another"'))
    with pytest.raises(Unproven, match=r"\[\[payer\]\]"):
        verify_payment(Cluster.of(charter, charter["members"]), receipt)


@pytest.mark.parametrize("receipt", VECTORS["receipts_of_a_cancellation"])
def test_a_cancellation_has_a_receipt_and_is_no_payment(receipt):
    verify(CLUSTER, receipt)
    with pytest.raises(Unproven, match="has cancelled"):
        verify_payment(CLUSTER, receipt)


def test_a_reader_gets_each_signed_payment_once_and_the_rest_only_if_it_asks():
    signed = lines(counted(CLUSTER, LOG[1:]))
    assert signed == [(4, 0, "acme", "invoice-1"), (6, 1, "bolt", "b")]
    # The unsigned payment in slot 0 comes before its validity.
    plain = [(slot, 2, None, None) for slot in (0, 1, 4)]
    assert lines(counted(CLUSTER, LOG, unsigned=True)) == sorted(signed + plain)
    with pytest.raises(Refused, match="unsigned=True"):
        next(counted(CLUSTER, LOG))
    with pytest.raises(UnknownPayer):
        next(counted(replace(CLUSTER, payers={}), LOG[1:]))


@pytest.mark.parametrize("published", VECTORS["topic_pages"], ids=lambda it: repr(it["topic"]))
def test_a_topic_has_the_payments_of_the_whole_log_and_no_altered_page_holds(published):
    topic = published["topic"].encode()
    slots = topic_page(CLUSTER, 0, topic, published["page"])
    paid = [it for it in counted(CLUSTER, LOG, unsigned=True) if it.payment]
    listed = [it for it in paid if topic in (it.payment.topics or [b""])]
    assert [*counted(CLUSTER, slots, unsigned=True)] == listed
    for altered in alterations(published["page"]):
        with suppress(Unproven), untrusted():
            # The size and the place of an index with no leaves are not hashed.
            assert topic_page(CLUSTER, 0, topic, altered) == slots


def test_no_mark_can_be_changed_added_or_left_out():
    links = VECTORS["chain"]["links"]
    marks = links[2]["marks"]
    mark = next(iter(marks.values()))
    added = [marks | {place: mark} for place in ["0", "1", "2", "3", "01"] if place not in marks]
    fewer = [{at: it for at, it in marks.items() if at != place} for place in marks]
    for false in [*alterations(marks), *added, *fewer]:
        chain = {**VECTORS["chain"], "links": [*links[:2], {**links[2], "marks": false}]}
        with pytest.raises(Unproven), untrusted():
            Slots(CLUSTER).held(4, proof_of(4, chain))


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_cluster_file_names_its_payers_however_windows_has_saved_it(created, encoding):
    path = created.folder / ".tidelog/cluster.toml"
    path.write_text(path.read_text(), encoding)
    assert Cluster.load(path) == created.cluster
    assert created.cluster.payers[0] == "payer-0"
