"""The client of a gateway, against a real one."""

import json
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO
from itertools import islice
from pathlib import Path

import pytest

from tidelog import Client, Expired, Gateway, Refused, Status, verify_payment

KEYS = Path(__file__).parents[3] / "crates/cli/tests/cluster/gateway/keys.json"


def test_a_key_gives_the_same_answer_for_ever_and_a_receipt_that_a_payee_can_verify(local):
    local.start_gateway()
    gateway, key = Gateway(local.gateway), "invoices/17 of 100%?"
    assert gateway.status(key) is None
    paid = gateway.pay(key, b"\0pay bob 10", topics=["bob", "a&b é"])
    payment = verify_payment(local.cluster, paid.receipt)
    assert (payment.key, payment.data) == (key.encode(), b"\0pay bob 10")
    assert {b"bob", "a&b é".encode()} <= set(payment.topics)

    local.kill("gateway")
    local.start_gateway()
    assert gateway.pay(key, payment.data, topics=["a&b é", "bob"]) == paid
    assert gateway.status(key) == Status("saved", paid.slot, paid.index, paid.receipt)
    with pytest.raises(Refused) as refusal:
        gateway.pay(key, b"pay bob 11")
    assert refusal.value.status == 422
    [entry] = gateway.read(topic="a&b é", current=True)
    assert entry[:3] == (paid.slot, paid.index, payment.data)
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
    direct = islice(Client(local.cluster).entries(topic="bob"), 200)
    assert [it[:3] for it in direct] == [it[:3] for it in entries]


def test_a_payment_that_expires_is_told_apart_from_other_refusals(local):
    local.start_gateway("--lifetime=1")
    gateway = Gateway(local.gateway)
    with pytest.raises(Expired):
        for number in range(100):
            Client(local.cluster).submit(b"this takes the slot after the gateway's head")
            gateway.pay(str(number), b"too late")
    assert gateway.status(str(number)) == Status("expired")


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


def test_a_read_ends_though_its_first_page_overstates_the_log(monkeypatch):
    gateway, pages = Gateway(), [(["first"], 5, 10**9), (["second"], 8, 8)]
    monkeypatch.setattr(gateway, "_page", lambda *args, **named: pages.pop(0))
    assert [*gateway.read()] == ["first", "second"]


@pytest.mark.parametrize("data", [iter([b"do not ", b"pay"]), BytesIO(b"pay"), "pay", None, 3])
def test_data_that_a_retry_could_not_send_again_is_refused_before_anything_is_sent(data):
    with pytest.raises(TypeError):
        Gateway("http://127.0.0.1:1", timeout=0.5).pay("key", data)
