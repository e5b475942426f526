"""Opening sealed payments (rules Y3 to Y6), by the published vectors and in a live cluster."""

import json
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest

from tidelog import (
    Client,
    Cluster,
    Gateway,
    LacksViewKey,
    Refused,
    Unproven,
    ViewKeys,
    verify_payment,
)
from tidelog.envelopes import Envelope
from tidelog.parties import Parties
from tidelog.sealing import unseal

FOLDER = Path(__file__).parents[3] / "docs/vectors"
SEALED = json.loads((FOLDER / "sealed.json").read_text())
DISCLOSURES = json.loads((FOLDER / "disclosures.json").read_text())
CLUSTER, ACCOUNT = bytes.fromhex(SEALED["cluster_id"]), SEALED["account"]
PARTIES = Parties.of(SEALED["parties"]["parties"], False, SEALED["parties"]["changed_in"])


@pytest.mark.parametrize("case", SEALED["cases"], ids=lambda it: it["name"])
def test_each_party_gets_its_published_verdict_and_all_get_the_same_payment(case: Any) -> None:
    sealed = Envelope.parse(bytes.fromhex(case["sealed"]))
    assert sealed
    for key in SEALED["view_keys"]:
        found = ViewKeys([key]).open(CLUSTER, PARTIES, SEALED["payer"], ACCOUNT, sealed)
        if isinstance(found, str):
            assert found == case["readers"][key["party"]]
            continue
        clear = Envelope.parse(bytes.fromhex(case["envelope"]))
        assert case["readers"][key["party"]] == "opens"
        assert clear and found[:5] == clear[:5]
        assert found.disclosure == bytes.fromhex(case["disclosure"])


def test_every_flipped_bit_another_account_and_another_cluster_fail() -> None:
    case = max(
        (it for it in SEALED["cases"] if it["name"] == "honest"), key=lambda it: len(it["sealed"])
    )
    sealed, disclosure = bytes.fromhex(case["sealed"]), bytes.fromhex(case["disclosure"])

    def opens(
        transaction: bytes, key: bytes, cluster: bytes = CLUSTER, account: int = ACCOUNT
    ) -> bool:
        envelope = Envelope.parse(transaction)
        return bool(envelope and unseal(cluster, account, envelope, key))

    def flipped(data: bytes) -> list[bytes]:
        return [
            (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))
        ]

    assert opens(sealed, disclosure)
    assert not any(opens(it, disclosure) for it in flipped(sealed))
    assert not any(opens(sealed[:length], disclosure) for length in range(len(sealed)))
    assert not any(opens(sealed, it) for it in flipped(disclosure))
    assert not opens(sealed, disclosure, account=ACCOUNT + 1)
    assert not opens(sealed, disclosure, cluster=bytes(32))


def test_view_keys_stand_in_for_a_disclosure_and_a_missing_one_is_named(tmp_path: Path) -> None:
    log, (payer, old, new) = DISCLOSURES["receipts"][1], DISCLOSURES["view_keys"]
    (path := tmp_path / "cluster.toml").write_text(log["cluster_file"])
    cluster, stranger = Cluster.load(path), {"party": "crux", "view_secret": "07" * 32}
    for case, own, other in zip(log["cases"], [old, new], [new, old], strict=True):
        bare = {name: it for name, it in case["receipt"].items() if name != "disclosure"}
        for key in [payer, own]:
            payment = verify_payment(cluster, bare, view_keys=ViewKeys([key]))
            assert payment == verify_payment(cluster, case["receipt"])
        with pytest.raises(LacksViewKey, match="of bolt is missing"):
            verify_payment(cluster, bare, view_keys=ViewKeys([other]))
        with pytest.raises(Unproven, match="has no disclosure"):
            verify_payment(cluster, bare, view_keys=ViewKeys([stranger]))


def test_only_the_parties_of_a_payment_read_it_and_a_statement_discloses_it(local: Any) -> None:
    local.start_gateway()
    gateway, keys = Gateway(local.gateway), local.folder / ".tidelog/payer-1/view.keys"
    own = gateway.pay("own", b"1", topics=["payer-1", "payer-0"])
    hidden, paid = gateway.pay("hidden", b"2"), gateway.pay("invoice", b"3", to="payer-1")
    assert (own.readers, hidden.readers, paid.readers) == (
        ("payer-0", "payer-1"),
        ("payer-0",),
        ("payer-1",),
    )
    with pytest.raises(Refused, match="400"):
        gateway.pay("lost", b"4", to="nobody")

    assert own.time and paid.time
    end, unreadable = paid.time + timedelta(milliseconds=1), []
    entries = [
        *Client(local.cluster, view_keys=[keys]).entries(until=end, on_unreadable=unreadable.append)
    ]
    assert [it.key for it in entries] == ["own", "invoice"]
    assert entries[1].disclosure == bytes.fromhex(paid.receipt["disclosure"])
    assert [(it.slot, it.payer, it.reason) for it in unreadable] == [
        (hidden.slot, "payer-0", "foreign")
    ]
    stranger = Client(local.cluster, view_keys=[])
    with pytest.raises(LacksViewKey, match="no view key"):
        next(stranger.entries(topic="payer-1"))
    with pytest.raises(Unproven, match="has no disclosure"):
        verify_payment(local.cluster, stranger.receipt(paid.slot, paid.index).receipt)

    period = f"--since={own.time.isoformat()}", f"--until={end.isoformat()}"
    (path := local.folder / "statement").write_text(
        local.run("statement", "--topic=payer-1", *period)
    )
    stated: list[object] = []
    assert stranger.verify_statement(path, stated.append).sealed == 0
    assert stated == entries
