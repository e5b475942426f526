"""Who gets how much time for an answer that is slow. The clock and the ports are simulated."""

from collections import Counter
from math import inf
from types import SimpleNamespace

import pytest

from tidelog import servers
from tidelog.exchange import StillArriving

F = 1
TIMEOUT = 60
SLOW_SECONDS = 10 * TIMEOUT


def slow(_turn, seconds):
    """A thin link and a liar that trickles look alike."""
    if seconds < SLOW_SECONDS:
        raise StillArriving
    return 200


def arriving(needed):
    def port(_turn, seconds):
        if seconds < needed:
            raise StillArriving
        return 200

    return port


def beginning_after(needed):
    def port(_turn, seconds):
        if seconds < needed:
            raise TimeoutError
        return 200

    return port


sound, hung = beginning_after(0), beginning_after(inf)


def down(_turn, _seconds):
    raise ConnectionRefusedError


def refusing(status):
    return lambda _turn, _seconds: status


@pytest.fixture
def ask(monkeypatch):
    """Asks ports, each of which gives a status for its turn and the seconds that it has."""
    clock, turns = SimpleNamespace(now=0.0), Counter()

    def sleep(seconds):
        clock.now += seconds

    def ask(*ports, timeout=TIMEOUT, f=F, body=None):
        def exchange(request, seconds, *_):
            turns[request.host] += 1
            try:
                status = ports[int(request.host)](turns[request.host], seconds)
            except TimeoutError:
                sleep(seconds)
                raise
            return SimpleNamespace(status=status, reason="", headers={}), bytearray(b"true")

        monkeypatch.setattr(servers, "exchange", exchange)
        addresses = [f"http://{it}" for it in range(len(ports))]
        return servers.Servers(addresses, None, None, timeout, f=f).ask("/", bool, body, large=True)

    monkeypatch.setattr(servers, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=sleep))
    return ask


@pytest.mark.parametrize("status", [401, 404, 503])
def test_a_liar_gets_none_once_more_than_f_others_have_refused(ask, status):
    with pytest.raises(TimeoutError):
        ask(refusing(status), refusing(status), slow)


@pytest.mark.parametrize("other", [down, refusing(401), refusing(421)])
def test_the_first_gets_it_though_all_others_are_down_or_do_not_serve_this_client(ask, other):
    assert ask(slow, other, other, other)


def test_so_do_those_that_were_all_busy_for_a_moment(ask):
    def port(turn, seconds):
        return 503 if turn == 1 else slow(turn, seconds)

    assert ask(port, port, port, port)


@pytest.mark.parametrize(("needed", "timeout"), [(7, 10), (17, 30), (45, 60), (80, 60)])
@pytest.mark.parametrize("f", [1, 2])
def test_those_that_hang_do_not_use_up_what_a_thin_link_has_earned(ask, needed, timeout, f):
    assert ask(arriving(needed), *[hung] * f, timeout=timeout, f=f)


def test_nor_does_one_that_is_asked_first(ask):
    assert ask(hung, arriving(17), timeout=10)


@pytest.mark.parametrize("others", [1, 3])
def test_a_liar_does_not_hold_a_call_while_all_others_hang(ask, others):
    with pytest.raises(TimeoutError):
        ask(slow, *[hung] * others)
    assert servers.time.monotonic() < 11 * TIMEOUT


def test_nor_does_it_keep_a_call_from_one_that_is_slow_to_begin(ask):
    assert ask(arriving(inf), beginning_after(15))


@pytest.mark.parametrize("other", [refusing(401), beginning_after(9), hung])
def test_a_spare_does_not_shorten_the_time_that_the_first_has_to_begin(ask, other):
    assert ask(beginning_after(9), other, timeout=10)


@pytest.mark.parametrize(
    ("timeout", "body", "seconds"), [(10, None, 15), (30, None, 35), (60, None, 60), (10, b"a", 10)]
)
def test_a_call_ends_in_time_if_all_hang(ask, timeout, body, seconds):
    with pytest.raises(TimeoutError):
        ask(hung, hung, hung, hung, timeout=timeout, body=body)
    assert servers.time.monotonic() == pytest.approx(seconds, abs=1)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a known issue: see the README")
@pytest.mark.parametrize(("f", "timeout"), [(2, 20), (3, 60)])
def test_a_call_gets_past_f_validators_that_hang(ask, f, timeout):
    assert ask(*[hung] * f, sound, timeout=timeout, f=f)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a known issue: see the README")
def test_an_answer_that_takes_minutes_arrives_beside_a_hung_spare(ask):
    assert ask(slow, hung)
