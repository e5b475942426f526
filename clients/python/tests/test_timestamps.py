"""The published formats of protocol 5 (rules T3, T7 and Y6)."""

import json
from pathlib import Path
from typing import Any

import pytest

from tidelog import Cluster, Counted, Entry, Unproven, Unreadable, verify_payment, verify_statement
from tidelog.kinds import COUNTED
from tidelog.order import block_hash, header_digest
from tidelog.proofs import Held, verified
from tidelog.times import SlotTime
from tidelog.topics import index_root

FOLDER = Path(__file__).parents[3] / "docs/vectors"
BOTH = [json.loads((FOLDER / it).read_text()) for it in ["timestamps.json", "disclosures.json"]]
VECTORS = BOTH[0]
RECEIPTS = {
    it["name"]: (log, it) for file in BOTH for log in file["receipts"] for it in log["cases"]
}
STATEMENTS = {
    it["name"]: (file["statements"], it) for file in BOTH for it in file["statements"]["cases"]
}
REFUSALS = {
    "expired": "after its deadline",
    "cancellation": "has cancelled",
    "plain": "is plain",
    "sealed": "has no disclosure",
}


def load(folder: Path, text: str) -> Cluster:
    (path := folder / "cluster.toml").write_text(text)
    return Cluster.load(path)


def test_blocks_headers_and_topic_indexes_hash_as_published() -> None:
    for block in VECTORS["blocks"]:
        assert block_hash(block["block"]).hex() == block["hash"]
        for header in block["headers"]:
            assert header_digest(header["header"]).hex() == header["digest"]
    for batch in VECTORS["batches"]:
        entries = [Entry(0, at, bytes.fromhex(it)) for at, it in enumerate(batch["transactions"])]
        assert index_root(Held(COUNTED, entries, SlotTime(is_exact=True))).hex() == batch["topics"]


@pytest.mark.parametrize("name", RECEIPTS)
def test_each_receipt_has_its_published_meaning_and_time(tmp_path: Path, name: str) -> None:
    log, case = RECEIPTS[name]
    cluster, receipt = load(tmp_path, log["cluster_file"]), case["receipt"]
    if case["meaning"] is None:
        with pytest.raises(Unproven) as refusal:
            verified(cluster, receipt)
        assert "malformed" not in str(refusal.value)
        return
    assert verified(cluster, receipt).slot_time.millis == (case["time"] or 0)
    if case["meaning"] == "payment":
        assert verify_payment(cluster, receipt).data == b"pay 10"
    else:
        with pytest.raises(Unproven, match=REFUSALS[case["meaning"]]):
            verify_payment(cluster, receipt)


@pytest.mark.parametrize("odd", [1, "true", None])
def test_checked_must_be_true_or_false(tmp_path: Path, odd: Any) -> None:
    log, case = RECEIPTS["compact 1/1"]
    text = json.dumps(case["receipt"]).replace('"checked": true', f'"checked": {json.dumps(odd)}')
    with pytest.raises(Unproven, match="neither true nor false"):
        verified(load(tmp_path, log["cluster_file"]), text)


@pytest.mark.parametrize("name", STATEMENTS)
def test_each_statement_gets_its_published_verdict(tmp_path: Path, name: str) -> None:
    (published, case), path = STATEMENTS[name], tmp_path / "statement"
    cluster = load(tmp_path, published["cluster_files"][case["cluster_file"]])
    path.write_text("\n".join(published["lines"][it] for it in case["lines"]))
    if case["keys"] is None:
        with pytest.raises(Unproven) as refusal:
            verify_statement(cluster, path)
        assert "malformed" not in str(refusal.value)
        return
    payments: list[Counted] = []
    undisclosed: list[Unreadable] = []
    verify_statement(cluster, path, payments.append, on_unreadable=undisclosed.append)
    if undisclosed:
        with pytest.raises(Unproven, match="does not disclose the payment at"):
            verify_statement(cluster, path)
    assert [(it.account, it.key) for it in payments] == [(0, key) for key in case["keys"]]
    assert all(it.time and it.time <= (it.not_after or it.time) for it in payments)
