"""What a proxy says while its server is away is not taken for the server's word."""

import json

import pytest
from test_hostile_ports import OK, TRUE_ANSWER, port, receipt_from
from test_vectors import RECEIPT

from tidelog import Expired, Gateway, Refused

SAVED = [OK, json.dumps({"state": "saved", "slot": 7, "index": 0, "receipt": {}}).encode()]


def page(status: int, kind: str = "application/json") -> list[bytes]:
    return [f'HTTP/1.1 {status} No\r\nContent-Type: {kind}\r\n\r\n{{"detail": "why"}}'.encode()]


def once(first: list[bytes], then: list[bytes]):
    answers = iter([first])
    return port(lambda _: next(answers, then))


@pytest.mark.parametrize("status", [404, 408, 410, 500, 502, 522])
def test_calls_outlast_the_errors_of_a_proxy(status):
    with once(page(status), SAVED) as proxy:
        assert Gateway(proxy).pay("invoice", b"").slot == 7
    with once(page(status), SAVED) as proxy:
        assert Gateway(proxy).status("invoice").state == "saved"
    with once(page(status), TRUE_ANSWER) as proxy:
        assert receipt_from(proxy).receipt == RECEIPT


@pytest.mark.parametrize("status", [408, 502])
def test_also_those_in_a_problem_document_if_no_server_has_that_status(status):
    with once(page(status, "application/problem+json"), SAVED) as proxy:
        assert Gateway(proxy).pay("invoice", b"").slot == 7


@pytest.mark.parametrize(("status", "error"), [(404, Refused), (410, Expired), (500, Refused)])
def test_the_server_s_own_word_is_final(status, error):
    problem = page(status, "application/problem+json; charset=utf-8")
    with once(problem, SAVED) as proxy, pytest.raises(error, match="why"):
        Gateway(proxy).pay("invoice", b"")


@pytest.mark.parametrize("status", [400, 403, 407, 413])
def test_so_is_a_proxy_s_about_the_request_itself(status):
    with once(page(status), SAVED) as proxy, pytest.raises(Refused):
        Gateway(proxy).pay("invoice", b"")
