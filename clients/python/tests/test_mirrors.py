"""Reading from real mirrors, beside validators that only vote."""

import pytest

from tidelog import Client, Gateway

pytestmark = pytest.mark.parametrize("created", [3], indirect=True)


def test_a_payee_reads_from_the_mirrors_and_checks_whole_batches_if_too_few_attest(created):
    # Mirror 6 stays down.
    for node in range(4):
        created.start(node)
    for node in 4, 5:
        created.spawn(node, "mirror", "--config", f".tidelog/mirror-{node}/node.toml")
    created.start_gateway()
    paid = Gateway(created.gateway, timeout=120).pay("invoice", b"10", topics=["bob"])

    def first(**choice):
        return next(Client(created.cluster, **choice).entries(topic="bob"))

    assert next(Client(created.cluster).follow(paid.slot)).slot == paid.slot
    assert first().key == first(mirror="mirror-6").key == "invoice"
    assert first(signers=["mirror-5", 6], agree=1).key == "invoice"
    with pytest.warns(UserWarning, match="whole batches.*mirror-6 is missing"):
        assert first(signers=["mirror-5", 6]).key == "invoice"

    # No page comes from so far ahead, so there is no batch to fall back on.
    waiting = Client(created.cluster, signers=[6], timeout=8).entries(10**9, topic="bob")
    with pytest.raises(TimeoutError, match="attest.*mirror-6"):
        next(waiting)


def test_a_choice_that_cannot_work_is_refused_at_once(created):
    for choice, why in [
        ({"mirror": "nobody"}, "nobody"),
        ({"signers": ["nobody"]}, "nobody"),
        ({"signers": []}, "agree"),
        ({"signers": [4], "agree": 2}, "agree"),
        ({"agree": 1}, "signers"),
    ]:
        with pytest.raises(ValueError, match=why):
            Client(created.cluster, **choice)


def test_a_refusal_of_compact_receipts_does_not_wait_for_the_timeout(created):
    for node in range(4):
        created.start(node)
    client = Client(created.cluster, timeout=100)
    client.submit(b"pages")
    with pytest.raises(TimeoutError, match="refusal 400.*ask for page receipts") as refusal:
        client.submit(b"compact", compact=True)
    assert "100s" not in str(refusal.value)
