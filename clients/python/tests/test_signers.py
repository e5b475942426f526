"""A reader that names its signers needs no other validator's download, and is told when it waits."""

from dataclasses import replace
from itertools import islice

import pytest
from test_vectors import CLUSTER

from tidelog import Client, Payment
from tidelog.errors import Unproven
from tidelog.order import block_hash
from tidelog.signers import BlockLeaves, Poll, Signers


def test_one_validator_that_downloads_is_enough_for_whoever_names_it(created):
    for node in range(1, 4):
        config = created.folder / f".tidelog/node-{node}/node.toml"
        text = config.read_text().replace("[limits]", "[limits]\nwhole_log_mb = 1024")
        config.write_text("vote_only = true\n" + text)
    for node in range(4):
        created.start(node)
    cluster, name = created.cluster, created.cluster.nodes[0].name
    client = Client(cluster, signers=[3, name], agree=1)
    unsent = Payment.after(client.head(), "unsent", b"10", topics=["alice"], lifetime=1)
    for key, topic in enumerate(["alice", "bob", "alice"]):
        client.pay(client.payment(str(key), b"10", topics=[topic]))
    assert [it.payment.key for it in islice(client.entries(topic="alice"), 2)] == [b"0", b"2"]
    assert client.outcome(unsent).state == "expired"
    assert created.run("read", "--topic=bob", "--current", f"--signers={name}").endswith(" 10\n")

    with pytest.raises(TimeoutError, match="1 of the 2 that must agree.*only votes"):
        next(Client(cluster, signers=[0, 3], timeout=3).entries(topic="alice"))
    with pytest.raises(TimeoutError, match="waits for signers.*name a mirror"):
        next(Client(cluster, timeout=16).entries(topic="alice"))


def test_a_root_that_the_signers_do_not_attest_to_is_refused(cluster):
    block = Client(cluster).submit(b"x").receipt["proof"]["pages"]["order"]["block"]
    false = [BlockLeaves(block["first_slot"], block_hash(block), bytes(32))]
    with pytest.raises(Unproven, match="other contents"):
        Poll(Signers(cluster, [1, 2], 1, None, None, 60)).confirm(false)
    impostor = replace(cluster, nodes={1: cluster.nodes[1]._replace(address=cluster.addresses[2])})
    with pytest.raises(TimeoutError, match="not signed with its key"):
        Poll(Signers(impostor, [1], 1, None, None, 3)).confirm(false)


def test_a_name_that_two_nodes_have_names_neither():
    nodes = {at: node._replace(name="acme") for at, node in CLUSTER.nodes.items()}
    with pytest.raises(ValueError, match="more than one"):
        Client(replace(CLUSTER, nodes=nodes), signers=["acme"])


@pytest.mark.parametrize(("signers", "agree"), [([0, 0], 2), ([0], 0), ([0], 2), ([9], 1), ([], 1)])
def test_signers_that_cannot_work_are_refused(signers, agree):
    with pytest.raises(ValueError):
        Client(CLUSTER, signers=signers, agree=agree)
