"""docs/vectors/handovers.json: cluster files with handover proofs, and receipts of each epoch."""

import json
import time
import tomllib
from base64 import b64decode, b64encode
from pathlib import Path
from typing import Any

import pytest
from conftest import Local

from tidelog import Client, Cluster, Gateway, LaterEpoch, Unproven, verify, verify_payment

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors/handovers.json").read_text())
RECEIPTS = {it["name"]: it for it in VECTORS["receipts"]}


@pytest.fixture
def founders(tmp_path: Path) -> Cluster:
    (tmp_path / "cluster.toml").write_text(VECTORS["founding_file"])
    return Cluster.load(tmp_path / "cluster.toml")


@pytest.mark.parametrize("name", RECEIPTS)
def test_a_receipt_holds_by_the_keys_of_its_own_epoch(founders: Cluster, name: str) -> None:
    cluster, case = founders.follow(VECTORS["tables"]), RECEIPTS[name]
    if case["holds"]:
        assert verify(cluster, case["receipt"]).slot == case["receipt"]["slot"]
    else:
        with pytest.raises(Unproven):
            verify(cluster, case["receipt"])


@pytest.mark.parametrize("case", VECTORS["refused_tables"], ids=lambda it: it["name"])
def test_a_false_handover_is_refused(founders: Cluster, case: dict[str, Any]) -> None:
    with pytest.raises(Unproven):
        founders.follow(case["tables"])


def test_a_file_with_its_tables_has_the_newest_epoch_and_its_payers(tmp_path: Path) -> None:
    text = VECTORS["founding_file"] + VECTORS["tables"]
    (tmp_path / "cluster.toml").write_text(text.rstrip(), encoding="utf-8-sig", newline="\r\n")
    cluster = Cluster.load(tmp_path / "cluster.toml")
    assert (cluster.epoch, cluster.payer(9)) == (2, "newco")
    assert cluster.follow(VECTORS["tables"]).text == cluster.text


def test_a_receipt_of_an_unknown_epoch_says_where_to_get_the_proofs(founders: Cluster) -> None:
    with pytest.raises(LaterEpoch, match="charter update"):
        verify(founders, RECEIPTS["pages, slot 4, by epoch 2"]["receipt"])


def test_retired_keys_prove_nothing_to_whoever_forgets_them(founders: Cluster) -> None:
    cluster = founders.follow(VECTORS["tables"]).without_retired_keys()
    verify(cluster, RECEIPTS["pages, slot 0, by epoch 2"]["receipt"])
    with pytest.raises(Unproven, match="retired"):
        verify(cluster, RECEIPTS["pages, slot 0, by epoch 1"]["receipt"])


def test_no_changed_byte_of_a_handover_is_accepted(founders: Cluster) -> None:
    proof = b64decode(tomllib.loads(VECTORS["tables"])["handover"][0]["proof"])
    for at in range(len(proof)):
        changed = b64encode(proof[:at] + bytes([proof[at] ^ 1]) + proof[at + 1 :]).decode()
        with pytest.raises(Unproven):
            founders.follow(f'[[handover]]\nepoch = 1\nproof = "{changed}"')


def test_a_client_and_a_gateway_follow_a_real_handover(local: Local) -> None:
    local.start_gateway()
    client, gateway = Client(local.cluster, proofs=local.folder / "proofs"), Gateway(local.gateway)
    old = client.submit(b"old")
    follower = client.follow(old.slot)
    assert next(follower) == old.entry
    (local.folder / "next.charter").write_text(local.run("charter", "draft"))
    for node in range(3):
        local.run("charter", "approve", "next.charter", f"--config=.tidelog/node-{node}/node.toml")
    local.run("charter", "submit", "next.charter", "approvals")
    while gateway.update(local.cluster).epoch < 1:
        time.sleep(0.05)

    new, paid = client.submit(b"new"), gateway.pay("invoice", b"10")
    assert next(follower) == new.entry == verify(client.cluster, new.receipt)
    assert verify(client.cluster, old.receipt) == old.entry
    renewed = client.receipt(old.slot, old.index).receipt
    assert verify(client.cluster.without_retired_keys(), renewed) == old.entry
    with pytest.raises(LaterEpoch):
        verify(local.cluster, paid.receipt)
    assert verify_payment(gateway.update(local.cluster), paid.receipt).payer == "payer-0"
