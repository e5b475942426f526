"""The published statements, true and forged (rules X16 and X20)."""

import json
import pickle
from dataclasses import replace
from datetime import datetime, timedelta
from errno import EIO
from io import TextIOWrapper
from itertools import accumulate
from pathlib import Path
from typing import Any

import pytest
from ports import OK, http_port

from tidelog import (
    Cluster,
    Counted,
    Gateway,
    UnknownPayer,
    Unproven,
    verify_payment,
    verify_statement,
)
from tidelog.order import block_hash
from tidelog.port import MOST_ANSWER_BYTES
from tidelog.statements import is_whole

VECTORS = json.loads((Path(__file__).parents[3] / "docs/vectors/statements.json").read_text())
CASES = {case["name"]: case for case in VECTORS["cases"]}
NINE = datetime.fromisoformat(VECTORS["tick"]["time"])


def files(folder: Path, name: str, **how: Any) -> tuple[Cluster, Path]:
    case, cluster, statement = CASES[name], folder / "cluster.toml", folder / "statement"
    cluster.write_text(VECTORS["cluster_files"][case["cluster_file"]])
    statement.write_text("\n".join(VECTORS["lines"][it] for it in case["lines"]), **how)
    return Cluster.load(cluster), statement


@pytest.mark.parametrize("name", CASES)
def test_each_statement_gets_its_published_verdict(tmp_path: Path, name: str) -> None:
    payments: list[Counted] = []
    if (keys := CASES[name]["keys"]) is None:
        with pytest.raises(Unproven) as refusal:
            verify_statement(*files(tmp_path, name))
        assert "malformed" not in str(refusal.value)
    else:
        assert verify_statement(*files(tmp_path, name), payments.append).payments == len(keys)
        assert [it.key for it in payments] == keys


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_statement_saved_on_windows_gives_its_period_and_times(
    tmp_path: Path, encoding: str
) -> None:
    payments: list[Counted] = []
    saved = files(tmp_path, "three pages", encoding=encoding, newline="\r\n")
    found, minute = verify_statement(*saved, payments.append), timedelta(minutes=1)
    assert (found.topic, found.since, found.until) == (b"bob", NINE + minute, NINE + 4 * minute)
    assert [(it.payer, it.time) for it in payments] == [("acme", NINE + n * minute) for n in (1, 2)]


def test_lines_end_and_are_blank_as_they_are_for_tidelog_verify(tmp_path: Path) -> None:
    cluster, path = files(tmp_path, "three pages")
    text = path.read_bytes()
    path.write_bytes(text.replace(b",", b",\r").replace(b"\n", b"\n\f\n"))
    assert verify_statement(cluster, path).payments == 2
    path.write_bytes(text.replace(b"\n", b"\r"))
    with pytest.raises(Unproven):
        verify_statement(cluster, path)


def test_a_payment_from_before_the_first_time_has_none(tmp_path: Path) -> None:
    payments: list[Counted] = []
    verify_statement(*files(tmp_path, "a cluster's first minute"), payments.append)
    assert [it.time for it in payments] == [None, NINE]


def test_odd_forms_that_tidelog_verify_refuses_are_refused(tmp_path: Path) -> None:
    cluster, path = files(tmp_path, "two attested pages")
    text, start = path.read_text(), '"attestations":[['
    word = json.dumps([1 << 16, {"end": 1, "topics": "00" * 32, "signature": "00" * 64}])
    escaped = text.replace('"statement"', '"st\\u0061tement"')
    for odd in [escaped, " " * 64 + text, text.replace(start, f"{start}{word},", 1)]:
        path.write_text(odd)
        with pytest.raises(Unproven, match=r"does not begin|id is out of range"):
            verify_statement(cluster, path)


def test_a_payer_that_the_cluster_file_lacks_is_no_verdict(tmp_path: Path) -> None:
    cluster, path = files(tmp_path, "three pages")
    with pytest.raises(UnknownPayer, match="current file"):
        verify_statement(replace(cluster, payers={}), path)


@pytest.mark.parametrize("sound_lines", range(4))
def test_a_disk_that_fails_at_any_line_is_no_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sound_lines: int
) -> None:
    class Failing(TextIOWrapper):
        left = sound_lines

        def readline(self, size: int = -1, /) -> str:  # type: ignore[override]
            if not self.left:
                raise OSError(EIO, "the disk fails")
            self.left -= 1
            return super().readline(size)

    monkeypatch.setattr("tidelog.statements.TextIOWrapper", Failing)
    with pytest.raises(OSError, match="the disk fails"):
        verify_statement(*files(tmp_path, "three pages"))


def test_a_verifier_can_choose_whose_attestations_count(tmp_path: Path) -> None:
    statement = files(tmp_path, "one mirror")
    assert verify_statement(*statement, signers=[4, 5], agree=1).payments == 0
    for signers in [[4, 5], [5], []]:
        with pytest.raises(Unproven):
            verify_statement(*statement, signers=signers)


def test_blocks_and_receipts_cover_their_time(tmp_path: Path) -> None:
    cluster, _ = files(tmp_path, "three pages")
    for published in VECTORS["blocks"]:
        assert block_hash(published["block"]).hex() == published["hash"]
    for text in map(json.dumps, VECTORS["receipts"]):
        assert verify_payment(cluster, text).key == b"at-1"
        with pytest.raises(Unproven):
            verify_payment(cluster, text.replace('"minute": 2', '"minute": 3'))


def test_an_entry_unpacks_into_four_values_and_keeps_its_time_when_pickled() -> None:
    entry = pickle.loads(pickle.dumps(Counted(1, 2, b"data", None, NINE)))
    assert ([*entry], entry.time) == ([1, 2, b"data", None], NINE)


@pytest.mark.parametrize("change", [{"path": 7}, {"size": 1 << 32}, {"first": 1 << 32}])
def test_the_unused_fields_of_a_slot_without_topics_must_have_their_form(
    tmp_path: Path, change: dict[str, int]
) -> None:
    def edit(fields: dict[str, Any]) -> dict[str, Any]:
        return fields | change if fields.get("size") == 0 else fields

    cluster, path = files(tmp_path, "three pages")
    lines = [json.loads(it, object_hook=edit) for it in path.read_text().splitlines()]
    path.write_text("\n".join(json.dumps(it) for it in lines))
    with pytest.raises(Unproven, match="list is missing|out of range"):
        verify_statement(cluster, path)


@pytest.mark.parametrize("name", [name for name, it in CASES.items() if it["keys"] is not None])
def test_a_gateways_statement_is_asked_for_again_wherever_it_breaks_off(name: str) -> None:
    lines = [f"{VECTORS['lines'][it]}\n".encode() for it in CASES[name]["lines"]]
    whole = b"".join(lines)
    ends = [*accumulate(map(len, lines))]
    assert not any(is_whole(bytearray(whole[: end - cut])) for end in ends[:-1] for cut in (0, 9))
    answers = [whole[:-9], whole]
    with http_port(lambda _: [OK, answers.pop(0)]) as address:
        assert Gateway(address, timeout=30).statement("bob", NINE, NINE) == whole.decode()


def test_a_gateways_statement_may_be_longer_than_any_page() -> None:
    first, *rest = (f"{VECTORS['lines'][it]}\n".encode() for it in CASES["one mirror"]["lines"])
    padding = [b" " * (1 << 20) + b"\n"] * (MOST_ANSWER_BYTES >> 20)
    with http_port(lambda _: [OK, first, *padding, *rest]) as address:
        assert len(Gateway(address).statement("bob", NINE, NINE)) > MOST_ANSWER_BYTES
