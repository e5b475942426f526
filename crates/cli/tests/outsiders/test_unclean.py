"""`../cluster/unclean` has let a liar write a batch of each kind. Only the mirror downloads."""

import json
import os
from hashlib import sha256
from itertools import islice

import pytest

from tidelog import Client, Refused, verify

MIRROR, VOTER = 4, 0
EXPECTED = json.loads(os.environ["EXPECTED"])


def described(entry):
    return [entry.slot, entry.index, sha256(entry.data).hexdigest()]


def test_a_verified_read_finds_what_the_liar_coded_unless_that_is_invalid(cluster):
    read = islice(Client(cluster, MIRROR).follow(), len(EXPECTED["log"]))
    assert [*map(described, read)] == EXPECTED["log"]


@pytest.mark.parametrize("node", [MIRROR, VOTER])
@pytest.mark.parametrize(("kind", "slot", "index"), EXPECTED["samples"])
def test_every_node_gives_the_receipts_of_a_valid_batch(cluster, node, kind, slot, index):
    if kind == "Invalid":
        with pytest.raises(Refused, match="holds 0 transactions"):
            Client(cluster, node).receipt(slot, index)
        return
    receipt = Client(cluster, node).receipt(slot, index).receipt
    assert [*receipt["proof"]["whole"]["body"]] == ["chunks" if kind == "Mended" else "batch"]
    assert described(verify(cluster, json.dumps(receipt))) in EXPECTED["log"]
