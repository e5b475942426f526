"""What a lying validator can send, beyond false proofs."""

import tracemalloc
from base64 import b64decode, b64encode
from contextlib import suppress

import pytest
from test_vectors import CLUSTER, READ, RECEIPT, VECTORS

from tidelog import Unproven, verify
from tidelog.reads import Slots


def respellings(value):
    """Every way of writing `value` with one part in a form that `tidelog verify` refuses."""
    if isinstance(value, dict):
        yield {**value, "unknown": 1}
        yield [*value.items()]
        for key, part in value.items():
            yield from ({**value, key: it} for it in respellings(part))
    elif isinstance(value, list):
        yield value + value[:1] if value else ""
        with suppress(TypeError):
            yield dict.fromkeys(value)
        for at, part in enumerate(value):
            yield from ([*value[:at], it, *value[at + 1 :]] for it in respellings(part))
    elif isinstance(value, str):
        yield from (f" {value}", f"{value}=")
        if (digits := value.rstrip("=")) != value:
            yield digits[:-1] + chr(ord(digits[-1]) + 1) + value[len(digits) :]


@pytest.mark.parametrize("kind", ["page_receipt", "compact_receipt"])
def test_a_receipt_that_others_would_refuse_is_not_accepted(kind):
    """Otherwise a liar could leave its client with a receipt that convinces nobody else."""
    for receipt in respellings(VECTORS[kind]):
        with pytest.raises(Unproven):
            verify(CLUSTER, receipt)


def test_a_mended_batch_has_its_header_s_length():
    batch = b64encode(b64decode(READ["body"]["batch"]) + b"\0").decode()
    body = {"checkpoint": {"log": RECEIPT["proof"]["compact"]["log"], "batch": batch}}
    with pytest.raises(Unproven, match="not the mended batch"):
        Slots(CLUSTER).entries(1, {**READ, "body": body})


def test_json_that_is_nested_without_end_proves_nothing():
    with pytest.raises(Unproven):
        verify(CLUSTER, b"[" * 1_000_000)


def test_json_of_many_empty_parts_takes_little_more_than_its_length():
    bomb = b"[" + b"[]," * 3_000_000 + b"[]]"
    tracemalloc.start()
    with pytest.raises(Unproven):
        verify(CLUSTER, bomb)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 4 * len(bomb)
