"""Submitting and reading over HTTP, at real validators."""

from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile

import pytest
from conftest import client_of, cluster_at
from ports import hung_port

from tidelog import Client, Refused, Unproven, verify


def test_the_receipt_that_the_readme_has_the_command_write_is_accepted(local):
    said = local.run("submit", "pay alice 10", "--receipt", "r.json")
    entry = verify(local.cluster, (local.folder / "r.json").read_text())
    assert said.startswith(f"saved at {entry.slot}.{entry.index} ")
    assert entry.data == b"pay alice 10"


@pytest.mark.parametrize("kind", ["pages", "compact"])
def test_a_saved_transaction_has_a_receipt_that_verifies_offline(cluster, kind):
    saved = Client(cluster).submit(b"pay alice 10", compact=kind == "compact")
    assert list(saved.receipt["proof"]) == [kind]
    assert verify(cluster, saved.receipt) == (saved.slot, saved.index, b"pay alice 10")


def test_a_follower_finds_every_transaction_where_its_receipt_says(cluster):
    def submit(number):
        return Client(cluster, node=number % 3).submit(b"payment %d" % number).entry

    with ThreadPoolExecutor(20) as pool:
        saved = set(pool.map(submit, range(100)))
    last = Client(cluster).submit(b"that is all").entry

    log = list(takewhile(lambda entry: entry != last, Client(cluster, node=3).follow()))
    assert saved <= set(log)
    assert log == sorted(set(log))


def test_a_follower_waits_at_the_end_for_what_comes_next(cluster):
    client = Client(cluster)
    first = client.submit(b"first")
    log = client.follow(first.slot)
    assert first.entry in log
    assert client.submit(b"second").entry in log


def test_a_validator_of_another_cluster_is_not_believed(cluster):
    client = Client(cluster_at(*cluster.addresses))
    with pytest.raises(Unproven):
        client.submit(b"pay mallory 10")
    with pytest.raises(Unproven):
        next(client.follow())


def test_any_position_has_a_receipt_and_one_that_is_not_there_is_refused(cluster):
    saved = Client(cluster).submit(b"pay alice 10")
    other = Client(cluster, node=2)
    assert saved.entry in other.follow(saved.slot)
    assert verify(cluster, other.receipt(saved.slot, saved.index).receipt) == saved.entry
    with pytest.raises(Refused, match="404"):
        other.receipt(saved.slot, 7)


def test_a_follower_goes_on_at_its_next_validator_with_no_gap_or_repeat(local):
    client = Client(local.cluster, [0, 1])
    log, first = client.follow(), client.submit(b"first").entry
    assert next(log) == first
    local.kill(0)
    second = Client(local.cluster, 2).submit(b"second").entry
    assert next(log) == second


@pytest.mark.parametrize(
    "call",
    [
        lambda it: it.submit(b"\xfftidekey\0\0\1k\0"),
        lambda it: it.receipt(0, -1),
        lambda it: next(it.follow(-1)),
        lambda it: next(it.entries(topic="t" * 65)),
    ],
)
def test_what_no_validator_would_take_is_refused_at_once(call):
    with hung_port() as port, pytest.raises(Refused, match="400"):
        call(client_of(port))
