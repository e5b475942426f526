"""What a reader is told, and where it begins."""

import itertools
import json
import pickle
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from threading import Event
from typing import Any
from urllib.parse import parse_qs, urlsplit
from urllib.request import ProxyHandler, build_opener

import pytest
from ports import OK, http_port

from tidelog import Client, Gateway, Misled, ViewKeys


def test_latest_is_fixed_by_the_call_and_not_by_the_first_iteration(local: Any) -> None:
    local.start_gateway()
    gateway = Gateway(local.gateway)
    gateway.pay("before", b"1")
    readers = gateway.follow("latest"), gateway.read("latest", current=True)
    gateway.pay("after", b"2")
    assert [it.key for it in readers[1]] == ["after"]
    assert next(readers[0]).key == "after"


def test_latest_goes_back_to_the_call_if_its_request_had_to_be_repeated(local: Any) -> None:
    local.start_gateway()
    payer, was_refused, is_back = Gateway(local.gateway), Event(), Event()
    payer.pay("before", b"1")

    def restarting(path: str) -> list[bytes]:
        if not is_back.is_set():
            was_refused.set()
            return [b"HTTP/1.1 503 Service Unavailable\r\n\r\n"]
        return [OK, build_opener(ProxyHandler({})).open(f"http://{local.gateway}{path}").read()]

    with http_port(restarting) as address, ThreadPoolExecutor() as pool:
        call = pool.submit(Gateway(address).read, "latest", current=True)
        was_refused.wait()
        payer.pay("meanwhile", b"2")
        is_back.set()
        assert [it.key for it in call.result()] == ["meanwhile"]


def test_a_refuted_read_raises_its_slot_and_a_sound_one_says_what_it_has_discarded() -> None:
    def answer(path: str) -> list[bytes]:
        query = parse_qs(urlsplit(path).query)
        if (start := int(query["from"][0])) > 2 and query.get("discarded") != ["2"]:
            return [b"HTTP/1.1 409 Conflict\r\n\r\n", b'{"detail": "discard", "slot": 2}']
        entries = [{"slot": start, "index": 0, "data": ""}]
        page = {"entries": entries, "next": start + 1, "retrieved": 5, "discarded": 2}
        return [OK, json.dumps(page).encode()]

    with http_port(answer) as address:
        with pytest.raises(Misled) as misled:
            next(Gateway(address).follow(4, topic="bob"))
        assert pickle.loads(pickle.dumps(misled.value)).slot == 2
        assert [it.slot for it in Gateway(address).read(2, topic="bob")] == [2, 3, 4]
        assert [it.slot for it in Gateway(address).read(4, topic="bob", discarded=2)] == [4]


def test_each_request_has_the_last_pages_tail_and_what_was_discarded_at_another_gateway() -> None:
    asked = []

    def answer(path: str) -> list[bytes]:
        query = parse_qs(urlsplit(path).query)
        asked.append((query.get("tail"), query.get("discarded")))
        start = int(query["from"][0])
        page = {"entries": [], "next": start + 1, "retrieved": 4}
        tail = {"tail": f"tail {start}"} if start < 2 else {}
        return [OK, json.dumps(page | tail).encode()]

    with http_port(answer) as address:
        assert not list(Gateway(address).read(topic="bob", discarded=0))
    assert asked == [(tail, ["0"]) for tail in [None, ["tail 0"], ["tail 1"], None]]


def test_a_gateway_of_the_last_release_is_asked_without_the_tail_and_the_next_gets_it() -> None:
    served = []

    def answer(path: str) -> list[bytes]:
        query = parse_qs(urlsplit(path).query)
        start = int(query["from"][0])
        unknown = [it for it in query if it in ("tail", "discarded")]
        if (is_old := start == 1) and unknown:
            detail = f'{{"detail": "there is no parameter `{unknown[0]}`; this path takes from"}}'
            return [b"HTTP/1.1 400 Bad Request\r\n\r\n", detail.encode()]
        served.append(query.get("tail"))
        page = {"entries": [{"slot": start, "index": 0, "data": ""}], "next": start + 1}
        tail = {} if is_old else {"tail": f"tail {start}"}
        return [OK, json.dumps(page | tail | {"retrieved": 3}).encode()]

    with http_port(answer) as address:
        for discarded in None, 0:
            read = Gateway(address).read(topic="bob", discarded=discarded)
            assert [it.slot for it in read] == [0, 1, 2]
    assert served == [None, None, ["tail 0"]] * 2


@pytest.mark.parametrize("old_ones", [1, 2])
def test_behind_a_round_robin_with_such_gateways_each_tail_is_still_compared(old_ones: int) -> None:
    turns, compared = itertools.cycle([False] + [True] * old_ones), []

    def answer(path: str) -> list[bytes]:
        query = parse_qs(urlsplit(path).query)
        start, is_old = int(query["from"][0]), next(turns)
        if is_old and "tail" in query:
            detail = b'{"detail": "there is no parameter `tail`; this path takes from"}'
            return [b"HTTP/1.1 400 Bad Request\r\n\r\n", detail]
        compared.extend(query.get("tail", []))
        page = {"entries": [{"slot": start, "index": 0, "data": ""}], "next": start + 1}
        tail = {} if is_old else {"tail": f"tail {start}"}
        return [OK, json.dumps(page | tail | {"retrieved": 3}).encode()]

    with http_port(answer) as address:
        assert [it.slot for it in Gateway(address).read(topic="bob")] == [0, 1, 2]
    assert compared == ["tail 0", "tail 1"]


def test_a_reader_without_view_keys_warns_and_a_client_finds_them_by_the_variable(
    local: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    (local.folder / ".tidelog/view.keys").unlink()
    local.start_gateway()
    local.spawn("keyless", "gateway", f"--listen=127.0.0.1:{local.base_port + 9}")
    paid = Gateway(local.gateway).pay("invoice", b"1", to="payer-1")
    assert paid.time
    end = paid.time + timedelta(milliseconds=1)
    for reader in Client(local.cluster).entries, Gateway(f"127.0.0.1:{local.base_port + 9}").read:
        with pytest.warns(UserWarning, match="no view key"):
            assert [*reader(until=end)] == []
    monkeypatch.setenv("TIDELOG_VIEW_KEYS", str(local.folder / ".tidelog/payer-1/view.keys"))
    assert [it.key for it in Client(local.cluster).entries(until=end)] == ["invoice"]


def test_view_keys_that_everybody_may_read_are_refused(tmp_path: Path) -> None:
    (file := tmp_path / "view.keys").write_text("key = []")
    file.chmod(0o640)
    ViewKeys.load(file)
    file.chmod(0o644)
    with pytest.raises(ValueError, match="its mode is 0644"):
        ViewKeys.load(file)
