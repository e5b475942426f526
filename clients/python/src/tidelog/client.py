"""Talking straight to validators, and believing only what they prove."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from ssl import SSLContext
from typing import Any

from .batch import check_size
from .cluster import Cluster
from .entries import Counted, all_entries, signed_entries
from .log import scan
from .memos import Memos
from .order import barrier_slot
from .proofs import Entry, Saved, by_receipt
from .servers import Servers
from .stream import stream
from .trust import refuse_ports_that_can_pose, refuse_ports_that_can_sign
from .untrusted import require

# The proof of a head is under 256 KB before it is turned into JSON.
MOST_HEAD_BYTES = 1 << 20


class Client:
    """A client of validator `node` (0 by default), or of several, which it uses in turn as they fail.

    A call raises `TimeoutError` if it has got nowhere for `timeout` seconds, `Unproven` if all of its
    validators lie, and `Refused` if they turn it away for good. `tls` can hold a private authority
    or a client certificate: in one context, or in one for each validator by its number. A context that
    trusts a port's own certificate may trust no other. `token` goes only to the first validator that is
    named, so it needs `node`. Threads may share a client.

    A submission that is turned away after an attempt that may have arrived raises `TimeoutError` at
    once, since its outcome is unknown.

    What gets no answer is sent again. A validator knows such a retry for as long as it is in its retry
    cache: its newest 64 MB, 400,000 transactions or 8,192 batches. Later, or at another validator,
    the same bytes can be saved twice. What must count only once is paid through a `Gateway`.
    """

    def __init__(
        self,
        cluster: Cluster,
        node: int | Sequence[int] | None = None,
        *,
        token: str | None = None,
        tls: SSLContext | Mapping[int, SSLContext] | None = None,
        timeout: float = 60,
    ):
        if node is None:
            if token is not None:
                raise ValueError(
                    "name the validator that the token is for, or validator 0 would get it"
                )
            node = 0
        nodes = [node] if isinstance(node, int) else list(dict.fromkeys(node))
        if not nodes or not all(0 <= it < len(cluster.addresses) for it in nodes):
            raise ValueError(f"name one or more validators from 0 to {cluster.n - 1}, not {node}")
        if isinstance(tls, SSLContext):
            tls = dict.fromkeys(nodes, tls)
        for context in set((tls or {}).values()):
            refuse_ports_that_can_sign(context, cluster)
            refuse_ports_that_can_pose(context)
        contexts = {cluster.addresses[it].rstrip("/"): own for it, own in (tls or {}).items()}
        self._cluster = cluster
        addresses = [cluster.addresses[it] for it in nodes]
        self._servers = Servers(
            addresses, token, contexts, timeout, vet=refuse_ports_that_can_pose, f=cluster.f
        )

    # `compact` gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off
    # because it waits for f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were
    # saved. Turn it on for receipts that are archived or shown to outsiders, while validators keep
    # up. See journal/receipts.md and journal/page-receipts.md.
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

    # `compact` is off, and worth turning on, for the same reasons as in `submit`. See
    # journal/receipts.md.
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

        return self._servers.ask(f"/v1/receipts/{slot}/{index}", check, large=True)

    def follow(self, slot: int = 0) -> Iterator[Entry]:
        """Yields the log as it is from `slot` on, whether it counts or not, and waits for more at the end.

        Empty and invalid slots are proven too, so a validator can hold the log back but cannot
        leave anything out of it.
        """
        for page in scan(self._cluster, self._servers, None, slot, None):
            for _, entries in page:
                yield from entries

    # `unsigned` gains the history of a cluster that an earlier release founded. Off because any member
    # can make such an entry in another's name. Turn it on to read across the cut-over. See
    # journal/reading-signed-payments.md.
    # `memos` gains a look back over up to 32,768 slots that outlasts restarts; the time saved was
    # not measured. Off because a library should write nowhere unasked. Turn it on for a reader that
    # may be restarted often. See journal/bug-look-back-begins-anew.md.
    def entries(
        self,
        slot: int = 0,
        *,
        topic: str | bytes | None = None,
        unsigned: bool = False,
        memos: str | os.PathLike[str] | None = None,
    ) -> Iterator[Counted]:
        """Yields each payment once, with its `payer` and its `key`, and waits for more at the end.

        With a `topic` it yields only the payments of that, and downloads little else. That none is left
        out is proven too, which waits until f + 1 validators have downloaded them.

        An `unsigned` read also yields plain transactions, and the payments from before the cut-over. Any
        other raises `Refused` if it begins there. For those payments it first looks back, for up to 32,768
        slots. Given a folder of its own for `memos`, it keeps that progress across restarts.
        """
        wanted = topic.encode() if isinstance(topic, str) else topic
        read = partial(scan, self._cluster, self._servers, wanted)
        if not unsigned:
            return signed_entries(self._cluster, read, slot)
        kept = None if memos is None else Memos(Path(memos), self._cluster.id, wanted)
        return all_entries(self._cluster, read, slot, memos=kept)

    def head(self) -> int:
        """A slot that is later than all that was saved before this call."""
        challenge = os.urandom(32)
        check = partial(barrier_slot, self._cluster, challenge)
        path = f"/v1/head?challenge={challenge.hex()}"
        return self._servers.ask(path, check, most_bytes=MOST_HEAD_BYTES)
