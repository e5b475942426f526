"""What a proxy says while its gateway is away is not taken for the gateway's word."""

import json

import pytest
from ports import OK, http_port, slowly

from tidelog import Expired, Gateway, Refused, Unproven

NAMED = "Tidelog-Key: invoice\r\n"
BODY = json.dumps({"state": "saved", "slot": 7, "index": 0, "receipt": {}})
SAVED = [f"HTTP/1.1 200 OK\r\n{NAMED}\r\n{BODY}".encode()]


def page(status: int, kind: str = "application/json", more: str = "") -> list[bytes]:
    head = f"HTTP/1.1 {status} No\r\nContent-Type: {kind}\r\n{more}\r\n"
    return [head.encode() + b'{"detail": "why"}']


def once(first: list[bytes], then: list[bytes]):
    answers = iter([first])
    return http_port(lambda _: next(answers, then))


@pytest.mark.parametrize("status", [404, 408, 410, 500, 502, 522])
def test_calls_outlast_the_errors_of_a_proxy(status):
    with once(page(status), SAVED) as proxy:
        assert Gateway(proxy).pay("invoice", b"").slot == 7
    with once(page(status), SAVED) as proxy:
        assert Gateway(proxy).status("invoice").state == "saved"


@pytest.mark.parametrize("status", [408, 502])
def test_also_those_in_a_problem_document_if_no_server_has_that_status(status):
    with once(page(status, "application/problem+json"), SAVED) as proxy:
        assert Gateway(proxy).pay("invoice", b"").slot == 7


@pytest.mark.parametrize(("status", "error"), [(404, Refused), (410, Expired), (500, Refused)])
def test_the_server_s_own_word_is_final(status, error):
    problem = page(status, "application/problem+json; charset=utf-8", NAMED)
    with once(problem, SAVED) as proxy, pytest.raises(error, match="why"):
        Gateway(proxy).pay("invoice", b"")


@pytest.mark.parametrize("status", [400, 403, 407, 413])
def test_so_is_a_proxy_s_about_the_request_itself(status):
    with once(page(status), SAVED) as proxy, pytest.raises(Refused):
        Gateway(proxy).pay("invoice", b"")


def test_the_proxy_of_the_environment_is_used(monkeypatch):
    with http_port(lambda _: page(400)) as gateway, http_port(lambda _: SAVED) as proxy:
        monkeypatch.setenv("http_proxy", proxy)
        monkeypatch.setenv("no_proxy", "")
        assert Gateway(gateway).pay("invoice", b"").slot == 7


def test_a_redirect_is_not_followed_and_its_words_are_harmless():
    asked = []
    with http_port(lambda path: asked.append(path) or SAVED) as inner:
        redirect = f"HTTP/1.1 302 \x1b[2KFound\r\nLocation: {inner}/admin\r\n\r\n".encode()
        with http_port(lambda _: [redirect]) as proxy, pytest.raises(Refused) as refusal:
            Gateway(proxy).status("invoice")
    assert not asked and str(refusal.value).isprintable()


@pytest.mark.parametrize("end", [b"", b"content-le", b"content-length: 2\r\n\r\n{"])
def test_an_answer_that_breaks_off_is_asked_for_again(end):
    with once([b"HTTP/1.1 200 OK\r\n" + end], SAVED) as proxy:
        assert Gateway(proxy).pay("invoice", b"").slot == 7


@pytest.mark.parametrize("head", [OK, *page(400)])
def test_an_answer_is_not_read_beyond_the_longest_honest_one(head):
    with http_port(lambda _: [head, *[bytes(1 << 20)] * 300]) as proxy:
        with pytest.raises(Unproven, match="too long"):
            Gateway(proxy).pay("invoice", b"")


def test_neither_a_trickle_nor_a_long_pause_outlasts_the_timeout():
    wait = [b"HTTP/1.1 503 No\r\nRetry-After: " + b"9" * 5000 + b"\r\n\r\n"]
    for answer in lambda _: slowly([OK, *[b" "] * 100], 0.05), lambda _: wait:
        with http_port(answer) as proxy, pytest.raises(TimeoutError):
            Gateway(proxy, timeout=0.5).pay("invoice", b"")


def test_a_page_that_is_still_arriving_outlasts_it():
    parts = [OK + b" " * 1_000_000, *[b" "] * 25, b'{"entries":[],"next":0,"retrieved":0}']
    with http_port(lambda _: slowly(parts, 0.1)) as gateway:
        assert list(Gateway(gateway, timeout=2).read()) == []


def test_a_page_may_be_as_long_as_that_of_a_batch_of_the_most_transactions():
    entry = b'{"slot":1000000,"index":1000000,"data":"eA==","topics":[]}'
    padding = [b" " * len(entry) * 2_000] * 1_000
    parts = [OK, *padding, b'{"entries":[' + entry + b'],"next":1000001,"retrieved":1000001}']
    with http_port(lambda _: parts) as gateway:
        assert [it.data for it in Gateway(gateway).read()] == [b"x"]
