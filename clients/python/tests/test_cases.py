"""docs/vectors/: true and forged proofs of every kind, at four sizes of cluster."""

import json
from base64 import b64decode
from functools import cache
from hashlib import sha256
from pathlib import Path

import jsonpatch
import pytest

from tidelog import Cluster, Entry, Unproven, UnsignedPayment, verify, verify_payment
from tidelog.order import barrier_slot
from tidelog.proofs import Run, by_checkpoint, by_pages
from tidelog.reads import Slots
from tidelog.topics import topic_page
from tidelog.untrusted import as_path, require, untrusted

SIZES = [4, 16, 40, 128]


@cache
def published(n):
    """The cluster, and its cases by name."""
    file = json.loads((Path(__file__).parents[3] / f"docs/vectors/{n}.json").read_text())
    cluster = Cluster.of(file["charter"], file["charter"]["members"])
    assert (cluster.n, cluster.id.hex()) == (n, file["cluster_id"])
    return cluster, {case["name"]: case for case in file["cases"]}


def runs(cluster, value):
    claimed = [
        Run(it["index"], [*map(b64decode, it["transactions"])], as_path(it.get("path", [])))
        for it in value["runs"]
    ]
    if "order" in value:
        return by_pages(cluster, value["order"], value["pages"], claimed)
    return by_checkpoint(cluster, value["log"], claimed)


def payment(cluster, receipt):
    return [Entry(receipt["slot"], receipt["index"], verify_payment(cluster, receipt).envelope)]


def never(cluster, value):
    payment = UnsignedPayment.parse(b64decode(value["payment"]))
    valid, first_topic = payment.valid_slots, min(payment.topics, default=b"")
    slots = topic_page(cluster, valid.start, first_topic, value["page"])[: len(valid)]
    copies = [it for held in slots for it in held.entries if it.data == payment.envelope]
    require(len(slots) == len(valid) and not copies, "it may count")
    return []


def topic(cluster, value):
    slots = topic_page(cluster, value["from"], value["topic"].encode(), value["page"])
    return [it for held in slots for it in held.entries]


def head(cluster, value):
    challenge = bytes.fromhex(value["challenge"])
    return [Entry(barrier_slot(cluster, challenge, value["proof"]), 0, challenge)]


CHECKS = {
    "payment": payment,
    "never": never,
    "topic": topic,
    "head": head,
    "receipt": lambda cluster, value: [verify(cluster, json.dumps(value))],
    "runs": runs,
    "read": lambda cluster, value: Slots(cluster).entries(value["slot"], value["proof"]),
}


@pytest.mark.parametrize(("n", "name"), [(n, name) for n in SIZES for name in published(n)[1]])
def test_a_case_proves_what_is_published_and_no_more(n, name):
    cluster, cases = published(n)
    case = cases[name]
    value = jsonpatch.apply_patch(cases[case.get("from", name)]["value"], case.get("patch", []))
    try:
        with untrusted():
            entries = CHECKS[case["kind"]](cluster, value)
    except Unproven:
        assert case["proves"] is None
    else:
        proven = {(it.slot, it.index, sha256(it.data).hexdigest()) for it in entries}
        assert [*map(list, sorted(proven))] == case["proves"]


@pytest.mark.parametrize("n", SIZES)
@pytest.mark.parametrize(
    ("name", "kind"), [("runs with a page proof", "page"), ("runs under a checkpoint", "compact")]
)
def test_the_receipts_that_are_cut_out_of_runs_are_the_published_ones(n, name, kind):
    cluster, cases = published(n)
    saved = {it.index: it for it in runs(cluster, cases[name]["value"])}
    assert saved[61].receipt == cases[f"a {kind} receipt"]["value"]
    assert saved[332].receipt == cases[f"a {kind} receipt of a batch's last transaction"]["value"]
    for it in saved.values():
        assert verify(cluster, it.receipt) == it.entry


def test_a_receipt_with_a_field_twice_is_refused():
    cluster, cases = published(4)
    text = json.dumps(cases["a page receipt"]["value"])
    with pytest.raises(Unproven, match="twice"):
        verify(cluster, '{"index": 0, ' + text[1:])
