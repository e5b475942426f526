"""What a reader that starts in the middle has to download (rule E3)."""

import random
from itertools import islice, takewhile
from urllib.request import urlopen

import pytest

from tidelog import Client, Entry, Payment
from tidelog.log import counted
from tidelog.look_back import Source
from tidelog.memos import BLOCK_BYTES, Memo, Memos

SLOTS, START = 400, 300


class Log:
    """Honest payments of 2 KB under one topic, and `stragglers` of any age with two copies each."""

    def __init__(self, stragglers: int, signed: int = SLOTS):
        self.rng, self.signed, self.sent = random.Random(stragglers), signed, 0
        slots = [[self.payment(it, max(0, it - 3), bytes(2000))] for it in range(SLOTS)]
        for key in range(SLOTS, SLOTS + stragglers):
            payment = self.payment(key, self.rng.randrange(START // 2), b"")
            for first in 0, START:
                slots[self.rng.randrange(first, SLOTS)].append(payment)
        self.slots, self.first = slots, {}
        for slot, payments in enumerate(slots):
            for index, it in enumerate(payments):
                if slot in it.valid_slots:
                    self.first.setdefault(it.envelope, (slot, index))

    def payment(self, key, head, data):
        return Payment.after(head, str(key), data, topics=["busy"])

    def scan(self, topic, first, until):
        while first < (until or SLOTS):
            end = min(first + self.rng.randint(1, 5), until or SLOTS)
            if topic is not None and end > self.signed:
                raise TimeoutError
            page = [self.entries(topic, slot) for slot in range(first, end)]
            self.sent += sum(len(it.data) for it in sum(page, [])) if until else 0
            yield page
            first = end

    def entries(self, topic, slot):
        listed = (
            it for it in enumerate(self.slots[slot]) if topic in (None, b"busy", it[1].cohort)
        )
        return [Entry(slot, index, it.envelope) for index, it in listed]

    def cost(self, start=START, topic=None, memos=None):
        """The bytes of the looks back of a reader, which must find just what counts."""
        self.sent = 0
        found = [it[:2] for it in counted(Source(self.scan, topic, memos, 50_000), start)]
        assert found == [it for it in self.first.values() if it[0] >= start]
        return self.sent


@pytest.mark.parametrize("topic", [None, b"busy"])
def test_a_straggler_is_looked_for_by_its_cohort(topic):
    assert Log(3).cost(topic=topic) < 80_000


def test_the_whole_log_is_read_only_where_the_signers_have_not_got_to():
    assert 90_000 < Log(1, signed=START - 50).cost() < 160_000
    assert Log(1, signed=0).cost() > 300_000


@pytest.mark.parametrize("stragglers", [1, 3, 5, 40])
def test_readers_find_the_same_with_one_anothers_memos_even_damaged_ones(stragglers, tmp_path):
    log = Log(stragglers)
    for _ in range(30):
        start, topic = log.rng.randrange(SLOTS), log.rng.choice([None, b"busy"])
        log.cost(start, topic, Memos(tmp_path, b""))
        for path in log.rng.sample(files := sorted(tmp_path.iterdir()), len(files) // 20):
            path.write_bytes(log.rng.choice([b"", files[0].read_bytes(), path.read_bytes()[1:]]))


def test_memos_are_not_taken_on_other_signers_word_and_the_oldest_make_room(tmp_path):
    memos = Memos(tmp_path, b"ours", 3 * BLOCK_BYTES)
    for first in 20, 0, 10:
        memos.keep(b"bob", Memo(first, first + 10, [], 0))
    assert len(list(tmp_path.iterdir())) == 2
    assert Memos(tmp_path, b"ours").find(b"bob", 5, 30) == Memo(0, 10, [], 0)
    assert Memos(tmp_path, b"ours").find(b"bob", 25, 30) == 30
    assert Memos(tmp_path, b"theirs").find(b"bob", 5, 30) == 30


@pytest.mark.parametrize("topic", [None, "busy"])
def test_at_real_validators_a_straggler_costs_little_and_after_a_restart_nothing(
    cluster, tmp_path, topic
):
    payer = Client(cluster)
    old, new, end = (
        payer.payment(it, it.encode(), topics=["busy"]) for it in ["old", "new", "end"]
    )
    payer.pay(old)
    for key in range(60):
        payer.pay(Payment.after(payer.head(), str(key), bytes(500_000), topics=["busy"]))
    start = Client(cluster, 1).pay(old).slot
    payer.pay(new)
    payer.pay(end)

    def sent():
        with urlopen(f"http://{cluster.addresses[2].split('://')[-1]}/metrics") as page:
            lines = (it.split() for it in page.read().decode().splitlines())
            return next(float(it[1]) for it in lines if it[0] == "tidelog_client_sent_bytes_total")

    def cost(**options):
        before, entries = sent(), Client(cluster, 2, **options).entries(start, topic=topic)
        found = takewhile(lambda it: it != b"end", (it.data for it in entries))
        assert list(islice(found, 2)) == [b"new"]
        return sent() - before

    assert cost() > 30e6
    assert 500_000 < cost(look_back_bytes=10**7, memos=tmp_path / "memos") < 15e6
    assert cost(look_back_bytes=10**7, memos=tmp_path / "memos") < 300_000
