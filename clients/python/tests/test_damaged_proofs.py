"""A client whose folder of proofs has a damaged one."""

import time

import pytest
from conftest import Local

from tidelog import Client


def test_a_damaged_proof_that_nobody_sends_again_takes_the_whole_timeout(local: Local) -> None:
    saved, proofs = Client(local.cluster, 0).submit(b"old"), local.folder / "proofs"
    proofs.mkdir()
    # So every validator looks like one that has missed a handover.
    (proofs / f"{local.cluster.id.hex()}-1").write_text("damaged")
    began = time.monotonic()
    with pytest.raises(TimeoutError, match="stored proof of epoch 1 is damaged"):
        Client(local.cluster, 0, proofs=proofs, timeout=8).receipt(saved.slot, saved.index)
    assert time.monotonic() - began >= 8
