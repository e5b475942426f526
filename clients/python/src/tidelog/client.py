"""Talking straight to validators, and believing only what they prove."""

import time
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from ssl import SSLContext
from typing import Any

from .batch import check_size
from .cluster import Cluster
from .proofs import Entry, Saved, by_receipt
from .reads import Slots
from .servers import PAUSE_SECONDS, Servers
from .stream import stream
from .untrusted import as_list, require


class Client:
    """A client of validator `node`, or of several, which it uses in turn as they fail.

    A call raises `TimeoutError` if it has got nowhere for `timeout` seconds, `Unproven` if all of its
    validators lie, and `Refused` if they turn it away for good. `tls` can hold a private authority
    or a client certificate. Threads may share a client.

    What gets no answer is sent again. A validator knows such a retry for as long as it is in its retry
    cache: its newest 64 MB, 400,000 transactions or 8,192 batches. Later, or at another validator,
    the same bytes can be saved twice.
    """

    def __init__(
        self,
        cluster: Cluster,
        node: int | Sequence[int] = 0,
        *,
        token: str | None = None,
        tls: SSLContext | None = None,
        timeout: float = 60,
    ):
        nodes = [node] if isinstance(node, int) else list(dict.fromkeys(node))
        if not nodes or not all(0 <= it < len(cluster.addresses) for it in nodes):
            raise ValueError(f"name one or more validators from 0 to {cluster.n - 1}, not {node}")
        self._cluster = cluster
        self._servers = Servers([cluster.addresses[it] for it in nodes], token, tls, timeout)

    def submit(self, transaction: bytes, *, compact: bool = False) -> Saved:
        """Waits until `transaction` is saved. After a `TimeoutError` the outcome is unknown.

        A `compact` receipt is smaller than one of pages and shows no other transaction, but it
        waits until f + 1 validators have downloaded the batch.
        """

        def check(answer: Any) -> Saved:
            saved = by_receipt(self._cluster, answer["receipt"])
            require(saved.data == transaction, "the receipt is for another transaction")
            return saved

        check_size(transaction)
        kind = "compact" if compact else "pages"
        return self._servers.ask(f"/v1/transactions?receipt={kind}", check, transaction)

    def stream(self, transactions: Iterable[bytes], *, compact: bool = False) -> Iterator[Saved]:
        """Submits all `transactions`, many at a time, and yields each once it is saved.

        Results come in the order given, which need not be that of the log. Another thread draws from
        `transactions`, up to 32 MB ahead of the results, so it may block or be endless. If it raises,
        that comes out here after all before it. If the stream ends in any other way, the outcome of
        what was drawn and not yielded is unknown.
        """
        return stream(self._cluster, self._servers, transactions, compact)

    def receipt(self, slot: int, index: int) -> Saved:
        """The transaction at any position, with its receipt."""

        def check(answer: Any) -> Saved:
            saved = by_receipt(self._cluster, answer)
            require(
                (saved.slot, saved.index) == (slot, index), "the receipt is of another position"
            )
            return saved

        return self._servers.ask(f"/v1/receipts/{slot}/{index}", check)

    def follow(self, slot: int = 0) -> Iterator[Entry]:
        """Yields every transaction from `slot` on, and waits for more at the end.

        Empty and invalid slots are proven too, so a validator can hold the log back but cannot
        leave anything out of it.
        """
        while True:
            batches = self._servers.ask(
                f"/v1/log?from={slot}&proofs=true", partial(self._read, slot)
            )
            slot += len(batches)
            for entries in batches:
                yield from entries
            if not batches:
                time.sleep(PAUSE_SECONDS)

    def _read(self, first: int, page: Any) -> list[list[Entry]]:
        slots = Slots(self._cluster)
        return [slots.entries(*it) for it in enumerate(as_list(page["proofs"]), first)]
