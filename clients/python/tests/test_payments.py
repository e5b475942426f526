"""Payments count once: by the vectors, for a reader that starts anywhere, and at real validators."""

import random
import shutil
import tracemalloc
from contextlib import suppress
from itertools import islice, takewhile

import pytest
from test_vectors import CLUSTER, VECTORS

from tidelog import Client, Entry, Expired, Payment, Saved, Status, Unproven, verify_payment
from tidelog.entries import all_entries
from tidelog.kinds import LEGACY
from tidelog.memos import Memos
from tidelog.payments import Deduplicator, ValidCopy
from tidelog.proofs import Held
from tidelog.topics import topic_page


def counted(read, *args, **named):
    """What counts in a made-up log, all of which is before the cut-over."""

    def held(first, until):
        return ([Held(LEGACY, it) for it in page] for page in read(first, until))

    return all_entries(CLUSTER, held, *args, **named)


@pytest.mark.parametrize("published", VECTORS["envelopes"])
def test_an_envelope_is_made_and_read_as_published(published):
    lifetime, topics = published["lifetime"], published["topics"][::-1]
    head, data = published["expiry"] - lifetime, published["data"].encode()
    payment = Payment.after(head, published["key"], data, topics=topics, lifetime=lifetime)
    assert payment.envelope.hex() == published["bytes"]
    assert Payment.parse(payment.envelope) == payment


@pytest.mark.parametrize("published", VECTORS["not_envelopes"], ids=len)
def test_what_only_starts_like_an_envelope_is_plain(published):
    assert Payment.parse(bytes.fromhex(published)) is None


def test_the_published_copies_count():
    seen = Deduplicator()
    for case in VECTORS["counting_rule"]:
        seen.forget_before(case["slot"])
        payment = Payment.parse(bytes.fromhex(case["transaction"]))
        valid = payment and ValidCopy.of(case["slot"], payment)
        assert (payment is None or bool(valid and seen.remember(valid))) == case["counts"], case


@pytest.mark.parametrize("published", VECTORS["topic_pages"])
def test_a_published_page_holds_for_its_topic(published):
    topic = published["topic"].encode()
    for _, entries in topic_page(CLUSTER, published["from"], topic, published["page"]):
        assert all(topic in (Payment.parse(it.data).topics or [b""]) for it in entries)


@pytest.mark.parametrize(("seed", "most"), [*enumerate([1000] * 10), (0, 3), (1, 10)])
def test_a_reader_finds_the_same_wherever_it_starts_and_however_little_it_remembers(
    seed, most, tmp_path
):
    rng = random.Random(seed)
    heads = {key: rng.randrange(100) for key in map(str, range(40))}
    payments = [
        Payment.after(it, key, b"", lifetime=rng.randint(1, 50)) for key, it in heads.items()
    ]
    log = [
        [Entry(slot, at, rng.choice(payments).envelope) for at in range(6)] for slot in range(150)
    ]
    first = {}
    for slot, index, data in sum(log, []):
        if 0 <= (payment := Payment.parse(data)).expiry - slot < payment.lifetime:
            first.setdefault(data, (slot, index))

    def read(slot, until):
        slots = iter(log[slot:until])
        return iter(lambda: [*islice(slots, rng.randint(1, 5))], [])

    for start in range(150):
        found = [it[:2] for it in counted(read, start, most)]
        assert found == [it for it in first.values() if it[0] >= start]

    # The same with the memos of all earlier readers, of which some are cut short or spoilt.
    for start in rng.sample(range(150), 50):
        found = [it[:2] for it in counted(read, start, most, Memos(tmp_path, CLUSTER.id, None))]
        assert found == [it for it in first.values() if it[0] >= start]
        for memo in sorted(tmp_path.iterdir()):
            if rng.random() < 0.1:
                memo.write_bytes(memo.read_bytes()[:-48] + rng.choice([b"", bytes(48)]))


def test_a_flood_of_payments_does_not_fill_a_readers_memory():
    def read(first, until):
        for slot in range(first, until or 400):
            payments = (Payment.after(0, f"{slot}/{it}", b"") for it in range(100))
            yield [[Entry(slot, at, it.envelope) for at, it in enumerate(payments)]]

    tracemalloc.start()
    try:
        assert sum(1 for _ in counted(read, 360, 2000)) == 4000
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < 1_000_000, "all 40,000 take over four times that"


def test_a_reader_that_never_outlives_a_look_back_gets_through_it(tmp_path):
    def read(first, until):
        for slot in range(first, until or 101):
            if slot == first + 50:
                raise InterruptedError
            yield [[Entry(slot, 0, Payment.after(0, str(slot), b"").envelope)]]

    for _ in range(10):
        with suppress(InterruptedError):
            assert len([*counted(read, 100, memos=Memos(tmp_path, CLUSTER.id, None))]) == 1
            return
    pytest.fail("each of its lives read the same slots")


def test_nor_need_it_be_told_of_its_end(tmp_path, monkeypatch):
    monkeypatch.setattr("tidelog.memos.MEMO_SECONDS", 0)
    rent, asked = Payment.after(0, "rent", b"").envelope, []

    def read(first, until):
        for slot in range(first, until or 101):
            asked.append(slot)
            if slot == 50:
                shutil.copytree(tmp_path / "alive", tmp_path / "killed", dirs_exist_ok=True)
            yield [[Entry(slot, 0, rent)] if slot in (7, 100) else []]

    def slots_read(folder, cluster=CLUSTER.id, topic=None):
        asked.clear()
        assert not [*counted(read, 100, memos=Memos(tmp_path / folder, cluster, topic))]
        return sorted(asked)

    assert slots_read("alive") == [*range(1, 101)]
    assert slots_read("killed") == [*range(50, 101)]
    assert slots_read("alive", topic=b"") == slots_read("alive", bytes(32)) == [*range(1, 101)]


def test_a_payment_that_is_sent_to_every_validator_counts_once(cluster, tmp_path):
    client = Client(cluster)
    payment = client.payment("17", b"pay bob 10", topics=["bob", "alice"])
    assert client.outcome(payment) == Status("pending")
    first, *copies = [Client(cluster, node).pay(payment) for node in range(4)]
    assert all(verify_payment(cluster, it.receipt) == payment for it in [first, *copies])
    assert client.outcome(payment) == Status("saved", first.slot, first.index)
    client.submit(b"plain")
    client.pay(client.payment("18", b"pay carol 5", topics=["carol"]))
    client.pay(client.payment("17", b"the end", topics=["bob"]))

    def read(slot, topic=None):
        entries = (it.data for it in Client(cluster, 3).entries(slot, topic=topic))
        return list(takewhile(lambda it: it != b"the end", entries))

    assert read(0) == [b"pay bob 10", b"plain", b"pay carol 5"]
    assert read(first.slot + 1) == [b"plain", b"pay carol 5"]
    assert read(0, "bob") == [b"pay bob 10"]
    assert read(first.slot + 1, "bob") == []
    for _ in "without memos", "with them":
        entries = Client(cluster, 3).entries(first.slot + 1, topic="bob", memos=tmp_path / "memos")
        assert next(entries).data == b"the end" and any((tmp_path / "memos").iterdir())


def test_a_late_copy_proves_nothing_and_its_payer_learns_whether_an_earlier_one_counts(cluster):
    client = Client(cluster)
    paid, unpaid = (Payment.after(client.head(), key, b"10", lifetime=30) for key in "ab")
    first = client.pay(paid)
    while client.head() <= unpaid.expiry:
        pass
    assert Client(cluster, 1).pay(paid).entry == first.entry
    with pytest.raises(Expired):
        client.pay(unpaid)
    [late] = Client(cluster, 2).stream([unpaid.envelope])
    assert not late.counts
    with pytest.raises(Unproven, match="not valid"):
        verify_payment(cluster, late.receipt)


def test_somebody_who_foresees_a_payment_cannot_stop_it(cluster):
    client = Client(cluster, 0)
    payment = Payment.after(client.head() + 20, "rent", b"10")
    with pytest.raises(TimeoutError):
        Client(cluster, 0, timeout=2).submit(payment.envelope)
    while client.head() < payment.valid_slots.start:
        pass
    assert client.pay(payment).counts


def early_receipt(payment):
    """What a liar can prove that has ordered `payment` too early."""
    return Saved(payment.valid_slots.start - 1, 0, payment.envelope, lambda _: {})


def test_a_payer_that_gets_an_early_receipt_sends_again(cluster, monkeypatch):
    client = Client(cluster, [0, 1])
    payment = Payment.after(client.head() + 20, "fee", b"10")
    lies, submit = [early_receipt(payment)] * 2, client.submit
    monkeypatch.setattr(client, "submit", lambda it: lies.pop() if lies else submit(it))
    with pytest.raises(ValueError, match="valid only from"):
        client.pay(payment)
    while client.head() < payment.valid_slots.start:
        pass
    assert client.pay(payment).counts


def test_a_payer_that_gets_only_early_receipts_learns_the_outcome_at_the_expiry(
    cluster, monkeypatch
):
    client = Client(cluster, 0, timeout=120)
    payment = Payment.after(client.head() + 20, "lease", b"10", lifetime=5)
    monkeypatch.setattr(client, "submit", lambda _: early_receipt(payment))
    while client.head() < payment.valid_slots.start:
        pass
    with pytest.raises(Expired):
        client.pay(payment)


def test_payments_that_fail_over_from_a_validator_that_has_them_count_once(local):
    """The dead validator has accepted some, and gets them ordered when it is back."""
    client = Client(local.cluster, [0, 1], timeout=120)
    payments = [client.payment(str(it), b"%d" % it) for it in range(1000)]
    local.kill(2)
    local.kill(3)

    def source():
        yield from (it.envelope for it in payments)
        with pytest.raises(TimeoutError):
            Client(local.cluster, timeout=1).submit(b"with no quorum, this is only accepted")
        local.kill(0)
        local.start(2)
        local.start(3)

    assert all(it.counts for it in client.stream(source()))
    local.start(0)
    end = Client(local.cluster, 0).submit(b"the end")
    copies = [it for it in takewhile(end.entry.__ne__, client.follow()) if Payment.parse(it.data)]
    entries = takewhile(lambda it: it.data != b"the end", client.entries())
    assert len(copies) > len(payments)
    assert sorted(it.payment.envelope for it in entries if it.payment) == sorted(
        it.envelope for it in payments
    )
