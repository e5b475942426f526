"""Validators that hang cost a call little, and an answer that is still arriving is waited for."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import client_of
from grpclib import Status
from ports import denying_port, grpc_port, hung_port, saying, thin_link

from tidelog import Client, Gateway


def saved_at_0(cluster, transaction):
    saved = Client(cluster).submit(transaction)
    assert saved.entry in Client(cluster).follow(saved.slot)
    return saved


def test_a_call_gets_past_f_validators_that_hang(cluster):
    saved = saved_at_0(cluster, b"first")
    calls = [
        lambda it: it.receipt(saved.slot, saved.index).entry == saved.entry,
        lambda it: next(it.follow(saved.slot)) == saved.entry,
        lambda it: it.head() > saved.slot,
        lambda it: it.submit(b"second").slot > saved.slot,
    ]
    with hung_port() as a, hung_port() as b, hung_port() as c, ThreadPoolExecutor(4) as pool:
        ports = a, b, c, cluster.addresses[0]
        assert all(pool.map(lambda it: it(client_of(*ports, cluster=cluster, timeout=20)), calls))


def test_an_answer_that_takes_many_timeouts_arrives_beside_a_spare_that_hangs_or_is_behind(cluster):
    saved = saved_at_0(cluster, bytes(range(250)) * 2000)

    def receipt(spare):
        client = client_of(thin, spare, cluster=cluster, timeout=5)
        return client.receipt(saved.slot, saved.index).entry

    def page(spare):
        return next(client_of(thin, spare, cluster=cluster, timeout=5).follow(saved.slot))

    # Each answer takes 25 s or more.
    with (
        thin_link(cluster.addresses[0], 20_000) as thin,
        hung_port() as hung,
        saying(b"") as behind,
        ThreadPoolExecutor(3) as pool,
    ):
        calls = [pool.submit(*it) for it in [(receipt, hung), (page, hung), (page, behind)]]
        assert [it.result() == saved.entry for it in calls] == [True] * 3


def test_an_upload_that_is_still_moving_outlasts_the_timeout(cluster):
    # It takes 25 s or more.
    with thin_link(cluster.addresses[0], 1e9, upward=20_000) as thin:
        client_of(thin, cluster=cluster, timeout=3).submit(bytes(range(250)) * 2000)


def test_an_upload_to_a_gateway_that_is_still_moving_outlasts_the_timeout(local):
    local.start_gateway()
    Gateway(local.gateway).pay("first", b"1")
    # It takes 19 s or more.
    with thin_link(f"http://{local.gateway}", 1e9, upward=50_000) as thin:
        Gateway(thin, timeout=15).pay("large", bytes(950_000))


@pytest.mark.parametrize("count", [1, 4])
def test_a_call_ends_if_all_hang(count):
    with hung_port() as hung:
        client = client_of(*[hung] * count, timeout=0.3)
        for call in client.head, lambda: client.receipt(0, 0), lambda: client.submit(b"x"):
            with pytest.raises(TimeoutError):
                call()
        for reader in client.follow(), client.entries():
            with pytest.raises(TimeoutError):
                next(reader)


def test_a_follower_outlasts_an_idle_log_but_not_the_loss_of_its_validator(local):
    last = saved_at_0(local.cluster, b"last")
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(next, Client(local.cluster, timeout=4).follow(last.slot + 1))
        with pytest.raises(TimeoutError):
            waiting.exception(6)
        local.kill(0)
        assert "no answer in 4s" in str(waiting.exception())


def test_a_call_that_times_out_names_the_rate_or_the_failure_that_held_it_up():
    async def wait_for_rate(call):
        await call.send_initial_metadata(metadata={"tidelog-read-rate": "200"})
        await asyncio.Event().wait()

    with (
        grpc_port(wait_for_rate) as limited,
        denying_port([], status=Status.UNAVAILABLE, words="no quorum") as failing,
        ThreadPoolExecutor(2) as pool,
    ):
        read = pool.submit(next, client_of(limited, timeout=12).follow())
        head = pool.submit(client_of(failing, timeout=12).head)
        assert "`read_bytes_per_s` of 200" in str(read.exception())
        assert "no quorum" in str(head.exception())
