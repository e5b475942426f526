"""Submitting through the native module, which sends, retries and verifies."""

from __future__ import annotations

import json
from collections import deque
from collections.abc import Iterable, Iterator
from functools import partial
from threading import Thread
from typing import TYPE_CHECKING

from . import envelopes, unsigned
from .batch import check_size
from .errors import Refused
from .kinds import PLAIN, meaning
from .native import running
from .proofs import Saved
from .times import SlotTime
from .untrusted import Json

if TYPE_CHECKING:
    from ._native import Client, Run

MAGICS = envelopes.MAGIC, unsigned.MAGIC


def submit(client: Client, transaction: bytes, compact: bool) -> Saved:
    """See `Client.submit`."""
    _check(transaction)
    intake, results = client.stream(compact)
    with running(results):
        intake.give(transaction)
        run = next(results)
    slot, index, _ = run.place()
    return Saved(slot, index, transaction, partial(_proof, run), PLAIN)


def stream(client: Client, transactions: Iterable[bytes], compact: bool) -> Iterator[Saved]:
    """See `Client.stream`."""
    intake, results = client.stream(compact)
    given: deque[bytes] = deque()
    faults: list[BaseException] = []

    def feed() -> None:
        try:
            for transaction in transactions:
                _check(transaction)
                given.append(transaction)
                if not intake.give(transaction):
                    break
        except BaseException as fault:
            faults.append(fault)
        intake.close()

    with running(results):
        try:
            Thread(target=feed, name="tidelog-feeder", daemon=True).start()
            for run in results:
                (slot, first, count), prove = run.place(), partial(_proof, run)
                for index in range(first, first + count):
                    yield Saved(slot, index, given.popleft(), prove, PLAIN)
                intake.free(run)
        finally:
            intake.close()
    if faults:
        raise faults.pop()


def _check(transaction: bytes) -> None:
    check_size(transaction)
    if (
        transaction.startswith(MAGICS)
        and meaning(PLAIN, SlotTime(is_exact=True), transaction) is None
    ):
        raise Refused(400, "an envelope pays only in its payer's signed batch; use a Gateway")


def _proof(run: Run, index: int) -> Json:
    proof: Json = json.loads(run.receipt(index))["proof"]
    return proof
