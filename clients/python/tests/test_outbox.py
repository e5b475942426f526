"""What a stream sends, and which answers it believes."""

import subprocess
import sys
from base64 import b64decode
from pathlib import Path

import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorSet
from test_cases import published

from tidelog import Unproven, wire
from tidelog.outbox import Outbox

CLUSTER, CASES = published(4)
RUNS = CASES["runs under a checkpoint"]["value"]
TRANSACTIONS = [*map(b64decode, RUNS["runs"][0]["transactions"])]


def outbox_of(transactions, window=1 << 30):
    outbox = Outbox(CLUSTER, compact=True)
    for transaction in transactions:
        outbox.add(transaction)
    hear(outbox, window={"bytes": window})
    return outbox


def hear(outbox, **outcome):
    return outbox.hear(wire.SubmitResponse(**outcome))


def sent(outbox):
    return [(it.first, len(it.transactions)) for it in outbox.requests()]


def proof(*firsts, count=4):
    """The true proof of `TRANSACTIONS`, given out for the numbers from each of `firsts` on."""
    log, run = RUNS["log"], RUNS["runs"][0]
    contents = log["leaf"]["contents"]
    place = {"index": run["index"], "path": [*map(bytes.fromhex, run["path"])]}
    return {
        "placements": [{"numbers": {"first": it, "count": count}, **place} for it in firsts],
        "log": {
            "checkpoint_slots": log["checkpoint"]["slots"],
            "checkpoint_root": bytes.fromhex(log["checkpoint"]["root"]),
            "acks": [{**it, "signature": bytes.fromhex(it["signature"])} for it in log["acks"]],
            "slot": log["leaf"]["slot"],
            "header": bytes.fromhex(log["leaf"]["header"]),
            "contents": contents | {it: bytes.fromhex(contents[it]) for it in ("root", "topics")},
            "path": [*map(bytes.fromhex, log["path"])],
        },
    }


def test_it_keeps_to_the_window_but_for_one_transaction():
    outbox = outbox_of([bytes(100)] * 10, window=250)
    assert sent(outbox) == [(0, 3)]
    assert sent(outbox) == []
    hear(outbox, accepted={"first": 0, "count": 2})
    assert sent(outbox) == [(3, 2)]


def test_what_is_refused_goes_first_after_the_next_window():
    outbox = outbox_of([bytes(100)] * 6, window=400)
    assert sent(outbox) == [(0, 4)]
    hear(outbox, refused={"numbers": {"first": 1, "count": 2}})
    assert sent(outbox) == []
    hear(outbox, window={"bytes": 1000})
    assert sent(outbox) == [(1, 2), (4, 2)]


def test_a_new_connection_gets_all_that_is_not_proven_even_if_it_was_accepted():
    outbox = outbox_of([b"before", *TRANSACTIONS, b"after"])
    assert sent(outbox) == [(0, 6)]
    hear(outbox, accepted={"first": 0, "count": 6})
    assert [*hear(outbox, compact=proof(1))] == [1, 2, 3, 4]
    outbox.disconnect()
    hear(outbox, window={"bytes": 1000})
    assert sent(outbox) == [(0, 1), (5, 1)]


def test_no_request_is_too_large_for_a_validator():
    outbox = outbox_of([bytes(200_000), bytes(1_000_000)] * 2 + [b"x"] * 400_000)
    assert max(it.ByteSize() for it in outbox.requests()) <= 1 << 20


@pytest.mark.parametrize(
    "lie",
    [
        {"compact": proof(0)},
        {"compact": proof(1, 1)},
        {"compact": proof(5)},
        {"compact": proof(1, count=2**32 - 1)},
        {"compact": proof(1, count=0)},
        {"pages": {"placements": proof(1)["placements"]}},
        {"accepted": {"first": 0, "count": 2**32 - 1}},
        {"refused": {"numbers": {"first": 5, "count": 1}}},
    ],
)
def test_a_lie_is_noticed_and_loses_nothing(lie):
    outbox = outbox_of([b"other", *TRANSACTIONS])
    assert sent(outbox) == [(0, 5)]
    for transaction in TRANSACTIONS:
        outbox.add(transaction)
    with pytest.raises(Unproven):
        hear(outbox, **lie)
    assert len(outbox) == 9


def test_the_compiled_schema_agrees_with_the_repository_s(tmp_path):
    """New fields do no harm. If this fails, run the same command with the package's file for output."""
    protoc = [sys.executable, "-m", "grpc_tools.protoc", "-Iproto", "tidelog/v1/tidelog.proto"]
    subprocess.run([*protoc, f"-o{tmp_path}/set"], cwd=Path(__file__).parents[3], check=True)
    [file] = FileDescriptorSet.FromString((tmp_path / "set").read_bytes()).file
    theirs = {it.name: it.field for it in file.message_type}
    ours = {it.name: it.field for it in wire.SCHEMA.file[0].message_type}
    names = ["SubmitRequest", "SubmitResponse"]
    for name in names:
        for field in ours[name]:
            assert field in theirs[name]
            names += {field.type_name.split(".")[-1]} & ours.keys()
