"""Who gets more time for an answer that is still arriving. The clock and the ports are simulated."""

from collections import Counter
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

    def ask(*ports):
        def exchange(request, seconds, *_):
            turns[request.host] += 1
            try:
                status = ports[int(request.host)](turns[request.host], seconds)
            except StillArriving:
                sleep(seconds)
                raise
            return SimpleNamespace(status=status, reason="", headers={}), bytearray(b"true")

        monkeypatch.setattr(servers, "exchange", exchange)
        addresses = [f"http://{it}" for it in range(len(ports))]
        return servers.Servers(addresses, None, None, TIMEOUT, f=F).ask("/", bool, large=True)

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
