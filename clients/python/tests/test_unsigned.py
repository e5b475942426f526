"""Unsigned payments count once."""

import pytest
from test_vectors import CLUSTER, VECTORS

from tidelog import Entry, UnsignedPayment
from tidelog.entries import counted
from tidelog.kinds import LEGACY
from tidelog.proofs import Held
from tidelog.topics import topic_page


@pytest.mark.parametrize("published", VECTORS["envelopes"])
def test_an_envelope_is_read_as_published(published):
    payment = UnsignedPayment.parse(bytes.fromhex(published["bytes"]))
    texts = payment.key.decode(), [it.decode() for it in payment.topics], payment.data.decode()
    assert texts == (published["key"], sorted(set(published["topics"])), published["data"])
    assert (payment.expiry, payment.lifetime) == (published["expiry"], published["lifetime"])


@pytest.mark.parametrize("published", VECTORS["not_envelopes"], ids=len)
def test_what_only_starts_like_an_envelope_is_plain(published):
    assert UnsignedPayment.parse(bytes.fromhex(published)) is None


def test_the_published_copies_count():
    cases = [*enumerate(VECTORS["counting_rule"])]
    log = [
        Held(LEGACY, [Entry(it["slot"], at, bytes.fromhex(it["transaction"]))]) for at, it in cases
    ]
    found = [it.index for it in counted(CLUSTER, log, unsigned=True)]
    assert found == [at for at, it in cases if it["counts"]]


@pytest.mark.parametrize("published", VECTORS["topic_pages"])
def test_a_published_page_holds_for_its_topic(published):
    topic = published["topic"].encode()
    for _, entries, _ in topic_page(CLUSTER, published["from"], topic, published["page"]):
        assert all(topic in (UnsignedPayment.parse(it.data).topics or [b""]) for it in entries)
