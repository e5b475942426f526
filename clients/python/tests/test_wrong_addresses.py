"""Only a gateway's answer about the very key counts, and no slip shows its token."""

import ssl
import threading

import pytest
from ports import OK, http_port
from test_proxies import BODY, SAVED, page

from tidelog import Client, Gateway, Refused, Unproven, port


def test_a_validator_neither_takes_a_payment_nor_calls_its_key_unknown(cluster):
    validator = Gateway(cluster.addresses[0])
    with pytest.raises(Refused, match="send a payment to your gateway"):
        validator.pay("invoice", b"pay bob 20")
    with pytest.raises(Refused):
        validator.status("invoice")
    last = Client(cluster).submit(b"last")
    assert next(Client(cluster).follow()) == last.entry


@pytest.mark.parametrize("named", ["", "Tidelog-Key: acme%2F7\r\n"])
@pytest.mark.parametrize("status", [200, 404, 410, 422])
def test_an_answer_that_does_not_name_the_key_says_nothing_about_it(status, named):
    head = f"HTTP/1.1 {status} Hm\r\nContent-Type: application/problem+json\r\n{named}\r\n"
    with http_port(lambda _: [(head + BODY).encode()]) as other:
        for call in lambda it: it.status("acme//7"), lambda it: it.pay("acme//7", b"10"):
            with pytest.raises(Unproven, match="does not name the key"):
                call(Gateway(other))


def test_a_key_is_kept_out_of_the_path_which_proxies_rewrite():
    asked = []
    with http_port(lambda path: asked.append(path) or SAVED) as gateway:
        Gateway(gateway).status("invoice")
    assert asked == ["/v1/transactions?key=invoice"]


def test_a_payment_is_sent_again_when_its_connection_falls_silent(monkeypatch):
    monkeypatch.setattr(port, "KEY_SECONDS", 0.5, raising=False)
    first, ended = iter([True]), threading.Event()

    def answer(_):
        if next(first, False):
            ended.wait()
        return SAVED

    with http_port(answer) as gateway:
        try:
            assert Gateway(gateway).pay("invoice", b"10").slot == 7
        finally:
            ended.set()


@pytest.mark.parametrize("address", ["gateway.invalid:7408", "http://gateway.invalid"])
def test_a_token_is_refused_where_it_would_travel_in_the_clear(address):
    with pytest.raises(ValueError, match="in the clear"):
        Gateway(address, token="secret")


def test_tls_is_never_ignored():
    tls = ssl.create_default_context()
    with http_port(lambda _: SAVED) as plain:
        with pytest.raises(ValueError, match="https"):
            Gateway(plain, tls=tls)
        with pytest.raises(TimeoutError, match="https://"):
            Gateway(plain.removeprefix("http://"), tls=tls, timeout=0.5).pay("invoice", b"10")


def test_a_token_for_loopback_does_not_go_to_the_proxy_of_the_environment(monkeypatch):
    with http_port(lambda _: SAVED) as gateway, http_port(lambda _: page(400)) as proxy:
        monkeypatch.setenv("http_proxy", proxy)
        monkeypatch.setenv("no_proxy", "")
        assert Gateway(gateway, token="secret").pay("invoice", b"10").slot == 7


def test_a_list_does_not_pass_for_a_topic():
    empty = [OK, b'{"entries":[],"next":0,"retrieved":0}']
    with http_port(lambda _: empty) as gateway:
        with pytest.raises(TypeError, match="one string"):
            list(Gateway(gateway).read(topic=["bob"]))
        with pytest.raises(TypeError, match="one string"):
            Gateway(gateway).pay("invoice", b"10", topics=[["bob"]])


def test_a_gateway_that_knows_no_deadlines_is_sent_no_payment_with_one():
    asked = []
    with (
        http_port(lambda path: asked.append(path) or SAVED) as gateway,
        pytest.raises(Refused, match="knows no deadlines"),
    ):
        Gateway(gateway).pay("invoice", b"10", not_after="2027-01-09T23:14:12.000Z")
    assert asked == ["/openapi.json"]
