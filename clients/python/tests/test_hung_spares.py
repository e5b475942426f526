"""A validator that hangs costs a reader little, and one that is only slow still gets its turn."""

import json
import threading
import time
from collections import Counter
from contextlib import contextmanager
from itertools import islice

import pytest
from test_hostile_ports import OK, port, slowly
from test_vectors import CLUSTER

from tidelog import log, servers, silences

# Only a reader that waits for a hung validator takes this long.
LONG_SECONDS = 60


@pytest.fixture(autouse=True)
def short_turns(monkeypatch):
    monkeypatch.setattr(log, "TURN_SECONDS", 0.05)
    monkeypatch.setattr(log, "IDLE_SECONDS", 0.02)
    monkeypatch.setattr(log, "PAUSE_SECONDS", 0.01)
    monkeypatch.setattr(log, "topic_page", lambda *_: [(0, [])])
    monkeypatch.setattr(silences, "PROMPT_SECONDS", 0.3)
    monkeypatch.setattr(servers, "ATTEMPT_SECONDS", LONG_SECONDS)


def slots(number: int):
    return [OK + json.dumps({"topic_pages": [{}] * number}).encode()]


def follow(*addresses: str, timeout: float = 10 * LONG_SECONDS):
    return log.scan(CLUSTER, servers.Servers(addresses, None, None, timeout), b"a", 0, None)


@contextmanager
def hung(asked: Counter, wakes: threading.Event):
    """A port that takes requests, and answers none until it `wakes`."""

    def answer(_):
        asked[address] += 1
        wakes.wait()
        return slots(1000)

    with port(answer) as address:
        try:
            yield address
        finally:
            wakes.set()


def until_a_long_page(pages):
    deadline = time.monotonic() + LONG_SECONDS
    while len(next(pages)) <= 1:
        assert time.monotonic() < deadline


@pytest.mark.parametrize("page", [1, 0], ids=["a busy log", "an idle log"])
def test_hung_spares_are_not_waited_for_until_they_are_back(page):
    asked, wakes, began = Counter(), threading.Event(), time.monotonic()
    with (
        port(lambda _: slowly(slots(page), 0.02)) as own,
        hung(asked, wakes) as one,
        hung(asked, wakes) as other,
    ):
        pages = follow(own, one, other)
        for _ in islice(pages, 50):
            assert time.monotonic() < began + LONG_SECONDS
        # Once at its turn, and once in the background.
        assert max(asked.values()) <= 2
        wakes.set()
        until_a_long_page(pages)


@pytest.mark.parametrize("page", [1, 0], ids=["it trickles", "it withholds"])
def test_a_liar_does_not_keep_a_reader_from_a_spare_that_is_slow_to_begin(page):
    with port(lambda _: slots(page)) as liar, port(lambda _: slowly(slots(1000), 1)) as honest:
        until_a_long_page(follow(liar, honest))


def test_a_short_timeout_leaves_time_for_a_second_validator():
    with hung(Counter(), threading.Event()) as own, port(lambda _: slots(1)) as other:
        assert next(follow(own, other, timeout=10))


def test_a_short_timeout_does_not_shorten_the_turn_that_a_slow_spare_has_earned():
    with port(lambda _: slots(0)) as liar, port(lambda _: slowly(slots(1000), 6)) as honest:
        until_a_long_page(follow(liar, honest, timeout=10))


def test_a_read_of_slots_that_exist_waits_for_a_slow_spare_if_the_first_has_none(monkeypatch):
    monkeypatch.setattr(log, "TURN_SECONDS", LONG_SECONDS)
    with port(lambda _: slots(0)) as liar, port(lambda _: slowly(slots(1), 1)) as honest:
        both = servers.Servers([liar, honest], None, None, LONG_SECONDS)
        monkeypatch.setattr(silences.Silences, "note", lambda *_: pytest.fail("it was passed over"))
        assert next(log.scan(CLUSTER, both, b"a", 0, 1))


def test_a_spare_that_has_proved_to_be_only_slow_keeps_its_turns():
    spares, deadline = silences.Silences(), time.monotonic() + LONG_SECONDS
    spares.note("slow", lambda: True)
    while spares.patience("slow", lambda: True, 20) is None:
        assert time.monotonic() < deadline
    assert spares.patience("slow", lambda: True, 20) == 20


def test_after_a_turn_that_brought_nothing_the_first_validator_is_asked_again(monkeypatch):
    asked = []

    def answer(name: str, page: int, next_turn: float):
        asked.append(name)
        monkeypatch.setattr(log, "TURN_SECONDS", next_turn)
        return slowly(slots(page), 0.1)

    monkeypatch.setattr(log, "TURN_SECONDS", LONG_SECONDS)
    with (
        port(lambda _: answer("own", 1, -1)) as own,
        port(lambda _: answer("liar", 0, LONG_SECONDS)) as liar,
    ):
        monkeypatch.setattr(silences, "PROMPT_SECONDS", LONG_SECONDS)
        assert len([*islice(follow(own, liar), 3)]) == 3
    assert asked == ["own", "liar", "own"]


@pytest.mark.xfail(strict=True, reason="known issue: an empty page takes the earned time away")
def test_a_page_that_needs_two_attempts_arrives_beside_a_validator_that_is_behind(monkeypatch):
    monkeypatch.setattr(log, "TURN_SECONDS", LONG_SECONDS)
    monkeypatch.setattr(servers, "ATTEMPT_SECONDS", 1)

    def thin(_):
        yield OK
        for _ in range(15):
            yield b" " * 10_000
            time.sleep(0.1)
        yield json.dumps({"topic_pages": [{}]}).encode()

    with port(thin) as own, port(lambda _: slots(0)) as behind:
        pages, deadline = follow(own, behind), time.monotonic() + 15
        while not next(pages):
            assert time.monotonic() < deadline


def test_a_liar_whose_empty_pages_take_a_whole_turn_is_left_for_the_next_in_the_list(monkeypatch):
    monkeypatch.setattr(silences, "PROMPT_SECONDS", LONG_SECONDS)
    monkeypatch.setattr(log, "TURN_SECONDS", LONG_SECONDS)

    def slow_liar(_):
        monkeypatch.setattr(log, "TURN_SECONDS", -1)
        return slowly(slots(0), 0.1)

    def other_liar(_):
        monkeypatch.setattr(log, "TURN_SECONDS", LONG_SECONDS)
        return slots(0)

    with port(slow_liar) as first, port(lambda _: slots(1)) as honest, port(other_liar) as last:
        # Every turn has bad luck.
        monkeypatch.setattr(servers.Servers, "turn_to_any_other", lambda it: it.turn_to(last))
        assert any(islice(follow(first, honest, last), 10))
