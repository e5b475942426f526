"""The client of a gateway, against a real one."""

import json
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from io import BytesIO
from itertools import islice
from pathlib import Path

import pytest
from ports import OK, http_port

from tidelog import (
    Cancellation,
    Client,
    Expired,
    Gateway,
    Refused,
    SignedPayment,
    Status,
    Unproven,
    verify_cancellation,
    verify_payment,
)

KEYS = Path(__file__).parents[3] / "crates/cli/tests/cluster/gateway/keys.json"


def test_a_key_gives_the_same_answer_for_ever_and_a_receipt_that_a_payee_can_verify(local):
    local.start_gateway()
    gateway, key = Gateway(local.gateway), "invoices/17 of 100%?"
    assert gateway.status(key) is None
    paid = gateway.pay(key, b"\0pay bob 10", topics=["bob", "a&b é"])
    payment = verify_payment(local.cluster, paid.receipt)
    topics = "a&b é".encode(), b"bob"
    assert payment == SignedPayment("payer-0", key.encode(), topics, b"\0pay bob 10", account=0)

    local.kill("gateway")
    local.start_gateway()
    assert gateway.pay(key, payment.data, topics=["a&b é", "bob"]) == paid
    assert gateway.status(key) == Status("saved", paid.slot, paid.index, paid.receipt)
    with pytest.raises(Refused) as refusal:
        gateway.pay(key, b"pay bob 11")
    assert refusal.value.status == 422
    [entry] = gateway.read(topic="a&b é", current=True)
    assert entry == (paid.slot, paid.index, payment.data, payment)
    assert (entry.payer, entry.key) == ("payer-0", key)
    assert [*gateway.read(topic="carol", current=True)] == []


def test_payers_and_a_follower_outlast_kills_of_the_gateway(local):
    local.start_gateway()
    gateway, entries = Gateway(local.gateway, timeout=120), []
    followed = gateway.follow(topic="bob")
    keys = [str(it) for it in range(200)]
    with ThreadPoolExecutor(16) as payers:
        results = payers.map(lambda key: gateway.pay(key, key.encode(), topics=["bob"]), keys)
        for _ in range(4):
            entries += islice(followed, 40)
            local.kill("gateway")
            local.start_gateway()
        entries += islice(followed, 40)
    assert [verify_payment(local.cluster, it.receipt).key.decode() for it in results] == keys
    assert sorted(it.data.decode() for it in entries) == sorted(keys)
    assert [*gateway.read(current=True)] == entries
    # This reader trusts no gateway.
    assert [*islice(Client(local.cluster).entries(topic="bob"), 200)] == entries


def test_a_plain_transaction_is_read_only_if_unsigned_entries_are_asked_for(local):
    local.start_gateway()
    gateway, client = Gateway(local.gateway), Client(local.cluster)
    client.submit(b"plain")
    gateway.pay("invoice", b"10")
    for unsigned, expected in (
        (False, [("payer-0", b"10")]),
        (True, [(None, b"plain"), ("payer-0", b"10")]),
    ):
        direct = islice(client.entries(unsigned=unsigned), len(expected))
        for entries in gateway.read(current=True, unsigned=unsigned), direct:
            assert [(it.payer, it.data) for it in entries] == expected


def test_a_payment_that_is_cancelled_is_told_apart_from_other_refusals(local):
    local.start_gateway()
    gateway = Gateway(local.gateway, timeout=120)
    gateway.pay("in time", b"10")
    for name in "gateway", *range(4):
        local.kill(name)
    local.start_gateway("--deadline=1s")
    with ThreadPoolExecutor(1) as payer:
        late = payer.submit(gateway.pay, "late", b"10")
        assert gateway.status("late") == Status("pending")
        # What has been pending since before a start is past its deadline.
        local.kill("gateway")
        local.start_gateway("--deadline=1s")
        for node in range(4):
            local.start(node)
        with pytest.raises(Expired) as gone:
            late.result()
    assert gateway.status("late") == Status(
        "cancelled", None, None, gone.value.receipt, "cancellation"
    )
    assert verify_cancellation(local.cluster, gone.value.receipt).key == b"late"


def test_a_payment_counts_by_its_deadline_or_has_a_receipt_that_it_never_does(local):
    local.start_gateway()
    gateway, now, hour = Gateway(local.gateway), datetime.now(UTC), timedelta(hours=1)
    paid = gateway.pay("punctual", b"10", not_after=now + hour)
    assert paid.time < paid.not_after == verify_payment(local.cluster, paid.receipt).not_after
    assert gateway.pay("punctual", b"10", not_after=now - hour).not_after == paid.not_after
    with pytest.raises(Unproven, match="no cancellation"):
        verify_cancellation(local.cluster, paid.receipt)

    # Its receipt is larger than any other refusal may be.
    with pytest.raises(Expired) as gone:
        gateway.pay("late", b"1" * 500_000, not_after="2000-01-01T00:00:00Z")
    assert gone.value.reason == gateway.status("late").reason == "late"
    assert verify_cancellation(local.cluster, gone.value.receipt) == Cancellation(
        "payer-0", 0, b"late", "late"
    )
    with pytest.raises(Unproven, match="after its deadline"):
        verify_payment(local.cluster, gone.value.receipt)
    with pytest.raises(ValueError, match="names no zone"):
        gateway.pay("naive", b"10", not_after=now.replace(tzinfo=None))
    [entry] = gateway.read(current=True)
    assert (entry.key, entry.not_after) == ("punctual", paid.not_after)
    assert next(Client(local.cluster, timeout=120).entries()) == entry


def test_a_key_is_cancelled_unless_it_is_saved(local):
    local.start_gateway()
    gateway = Gateway(local.gateway)
    gateway.pay("paid", b"10")
    assert gateway.cancel("paid") == gateway.status("paid")
    cancelled = gateway.cancel("a/b")
    assert (gateway.status("paid").state, cancelled.state) == ("saved", "cancelled")
    assert verify_cancellation(local.cluster, cancelled.receipt).reason == "cancellation"
    with pytest.raises(Expired) as gone:
        gateway.pay("a/b", b"10")
    assert gone.value.receipt == cancelled.receipt


def test_a_key_is_paid_as_it_is_or_refused_and_never_called_unknown(local):
    local.start_gateway()
    gateway, examples = Gateway(local.gateway), json.loads(KEYS.read_bytes())
    for key in [*examples["keys"], ".", ".."]:
        paid = gateway.pay(key, key.encode())
        assert verify_payment(local.cluster, paid.receipt).key == key.encode()
        assert gateway.status(key).slot == paid.slot
    for text in examples["not_keys"]:
        for call in lambda it: gateway.pay(it, b"10"), gateway.status:
            with pytest.raises(Refused) as refusal:
                call(text)
            assert refusal.value.status == 400


def test_a_key_that_was_once_sent_in_latin_1_is_not_paid_again(local):
    local.start_gateway()
    gateway = Gateway(local.gateway)
    gateway.pay("Ã©".encode("latin-1").decode(), b"10")
    with pytest.raises(Refused, match="under the key 'é'"):
        gateway.pay("Ã©", b"10")


def serving(pages):
    """A port that answers each request with the next of these slots, `next` and `retrieved`."""

    def answer(_):
        slots, end, retrieved = pages.pop(0)
        entries = [{"slot": it, "index": 0, "data": ""} for it in slots]
        return OK, json.dumps({"entries": entries, "next": end, "retrieved": retrieved}).encode()

    return http_port(answer)


def test_a_read_ends_though_its_first_page_overstates_the_log():
    with serving([([1], 5, 10**9), ([6], 8, 8)]) as address:
        assert [it.slot for it in Gateway(address).read()] == [1, 6]


@pytest.mark.parametrize("data", [iter([b"do not ", b"pay"]), BytesIO(b"pay"), "pay", None, 3])
def test_data_that_a_retry_could_not_send_again_is_refused_before_anything_is_sent(data):
    with pytest.raises(TypeError):
        Gateway("http://127.0.0.1:1", timeout=0.5).pay("key", data)


def test_a_current_read_ends_if_its_period_does_while_it_begins():
    beyond = 1 << 53
    # The log is proven to have 9 slots, and the period then turns out to have ended at slot 7.
    pages = [([], beyond, 9), ([], 7, 7), ([], beyond, 7)]
    with serving(pages) as address:
        assert not [*Gateway(address).read(until="2027-01-09", current=True)] and not pages


def test_entries_have_a_time_by_which_they_can_be_read(local):
    local.start_gateway()
    gateway, client, day = Gateway(local.gateway), Client(local.cluster), timedelta(days=1)
    assert not [*client.entries(until="2020-01-01")]
    gateway.pay("k", b"10", topics=["bob"])
    [paid] = gateway.read(current=True)
    assert paid.time and timedelta() <= datetime.now(UTC) - paid.time < day
    for entries in client.entries(topic="bob", since=paid.time), gateway.follow(since=paid.time):
        entry = next(entries)
        assert (entry, entry.time) == (paid, paid.time)
    assert [*gateway.read(since=paid.time - day, until=paid.time + day, current=True)] == [paid]
    assert not [*gateway.read(until=paid.time), *gateway.read(since=paid.time + day)]
    with pytest.raises(Refused, match="give a later"):
        next(client.entries(since=paid.time, until=paid.time))
    with pytest.raises(ValueError, match="no zone"):
        client.entries(since=paid.time.replace(tzinfo=None))


def test_every_reader_names_the_account_and_keeps_to_exact_bounds(local):
    key = "--payer-key=.tidelog/payer-1/payer.key"
    local.spawn("gateway", "gateway", "--dir=outbox", f"--listen={local.gateway}", key)
    gateway, client = Gateway(local.gateway, timeout=120), Client(local.cluster, timeout=120)
    receipt = gateway.pay("k", b"10", topics=["bob"]).receipt
    [paid] = gateway.read(current=True)
    assert (paid.payer, paid.account, paid.not_after) == ("payer-1", 1, None)
    assert paid.payment == verify_payment(local.cluster, receipt)
    later = paid.time + timedelta(milliseconds=1)
    path = local.folder / "statement"
    period = f"--since={paid.time.isoformat()}", f"--until={later.isoformat()}"
    path.write_text(local.run("statement", "--topic=bob", *period))
    stated = []
    client.verify_statement(path, stated.append)
    assert stated == [*client.entries(since=paid.time, until=later)] == [paid]
    assert not [*gateway.read(since=later, current=True)]


def test_a_gateway_gives_and_verifies_receipts_and_statements(local):
    local.start_gateway()
    gateway = Gateway(local.gateway)
    paid = gateway.pay("invoice-1", b"pay bob 10", topics=["bob"])
    receipt = gateway.receipt(paid.slot, paid.index)
    assert verify_payment(local.cluster, receipt).data == b"pay bob 10"
    [verdict] = gateway.verify(receipt)
    assert (verdict["valid"], verdict["key"]) == (True, "invoice-1")
    with pytest.raises(Refused) as refusal:
        gateway.verify({**receipt, "index": 1})
    assert refusal.value.status == 422

    statement = gateway.statement("bob", paid.time, paid.time + timedelta(milliseconds=1))
    payment, verdict = gateway.verify(statement)
    assert (payment["key"], verdict["payments"]) == ("invoice-1", 1)
    assert [it.key for it in gateway.read("oldest", payer="payer-0", current=True)] == ["invoice-1"]
    assert [*gateway.read(payer="payer-1", current=True), *gateway.read("latest")] == []


@pytest.mark.parametrize("header", [b"", b"Tidelog-Exposed: true\r\n"])
def test_an_answer_says_whether_its_payment_is_exposed_and_is_equal_either_way(header):
    head = b"HTTP/1.1 200 OK\r\nTidelog-Key: k\r\n" + header + b"\r\n"
    body = b'{"state": "saved", "slot": 1, "index": 0, "receipt": {}}'
    with http_port(lambda _: [head, body]) as address:
        paid, status = Gateway(address).pay("k", b"1"), Gateway(address).status("k")
    assert paid.exposed == status.exposed == bool(header)
    assert status == Status("saved", 1, 0, {})
