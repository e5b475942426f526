"""Against the running cluster whose file TIDELOG_CLUSTER names."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import takewhile

import pytest

from tidelog import Client, Cluster, Refused, Unproven, verify


@pytest.fixture
def cluster():
    return Cluster.load(os.environ["TIDELOG_CLUSTER"])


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
    client = Client(replace(cluster, id=bytes(32)))
    with pytest.raises(Unproven):
        client.submit(b"pay mallory 10")
    with pytest.raises(Unproven):
        next(client.follow())


def test_an_empty_transaction_is_refused_for_good(cluster):
    with pytest.raises(Refused, match="400"):
        Client(cluster).submit(b"")
