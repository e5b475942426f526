"""Payments from before the cut-over count once: by the vectors, and for a reader that starts anywhere."""

import random
import shutil
import tracemalloc
from contextlib import suppress
from itertools import islice

import pytest
from test_vectors import CLUSTER, VECTORS

from tidelog import Entry, UnsignedPayment
from tidelog.entries import all_entries
from tidelog.kinds import LEGACY
from tidelog.memos import Memos
from tidelog.proofs import Held
from tidelog.topics import topic_page
from tidelog.unsigned import LONGEST_LIFETIME, MAGIC, START, Deduplicator, ValidCopy


def made_after(head, key, lifetime=LONGEST_LIFETIME):
    """A payment with no topics and no data, as an earlier release has made it."""
    start = START.pack(MAGIC, head + lifetime, lifetime, len(key))
    return UnsignedPayment.parse(start + key.encode() + b"\0")


def counted(read, *args, **named):
    """What counts in a made-up log, all of which is before the cut-over."""

    def held(first, until):
        return ([Held(LEGACY, it) for it in page] for page in read(first, until))

    return all_entries(CLUSTER, held, *args, **named)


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
    seen = Deduplicator()
    for case in VECTORS["counting_rule"]:
        seen.forget_before(case["slot"])
        payment = UnsignedPayment.parse(bytes.fromhex(case["transaction"]))
        valid = payment and ValidCopy.of(case["slot"], payment)
        assert (payment is None or bool(valid and seen.remember(valid))) == case["counts"], case


@pytest.mark.parametrize("published", VECTORS["topic_pages"])
def test_a_published_page_holds_for_its_topic(published):
    topic = published["topic"].encode()
    for _, entries in topic_page(CLUSTER, published["from"], topic, published["page"]):
        assert all(topic in (UnsignedPayment.parse(it.data).topics or [b""]) for it in entries)


@pytest.mark.parametrize(("seed", "most"), [*enumerate([1000] * 10), (0, 3), (1, 10)])
def test_a_reader_finds_the_same_wherever_it_starts_and_however_little_it_remembers(
    seed, most, tmp_path
):
    rng = random.Random(seed)
    heads = {key: rng.randrange(100) for key in map(str, range(40))}
    payments = [made_after(it, key, lifetime=rng.randint(1, 50)) for key, it in heads.items()]
    log = [
        [Entry(slot, at, rng.choice(payments).envelope) for at in range(6)] for slot in range(150)
    ]
    first = {}
    for slot, index, data in sum(log, []):
        if 0 <= (payment := UnsignedPayment.parse(data)).expiry - slot < payment.lifetime:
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
            payments = (made_after(0, f"{slot}/{it}") for it in range(100))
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
            yield [[Entry(slot, 0, made_after(0, str(slot)).envelope)]]

    for _ in range(10):
        with suppress(InterruptedError):
            assert len([*counted(read, 100, memos=Memos(tmp_path, CLUSTER.id, None))]) == 1
            return
    pytest.fail("each of its lives read the same slots")


def test_a_reader_that_is_killed_keeps_the_progress_of_its_look_back(tmp_path, monkeypatch):
    monkeypatch.setattr("tidelog.memos.MEMO_SECONDS", 0)
    rent, asked = made_after(0, "rent").envelope, []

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
