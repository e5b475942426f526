"""Talking straight to validators, and believing only what they prove."""

import json
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from copy import copy
from hashlib import sha256
from pathlib import Path
from ssl import SSLContext
from threading import Thread
from warnings import warn

from .cluster import Cluster
from .entries import Counted, warn_if_broken, warn_of_no_keys
from .envelopes import MAX_TOPIC_BYTES, SignedPayment, Unreadable
from .errors import Refused, RetiredKeys
from .native import open_client, running
from .proofs import Entry, Saved, by_receipt, verified
from .statements import Statement, check_statement, refuse_undisclosed
from .stream import stream, submit
from .times import Time, in_rfc_3339, time_of
from .tls import serve
from .trust import refuse_ports_that_can_pose, refuse_ports_that_can_sign
from .unsigned import UnsignedPayment
from .untrusted import Json, require


class Client:
    """A client of validator `node` (0 by default), or of several, which it uses in turn as they fail.

    A call raises `TimeoutError` if it has got nowhere for `timeout` seconds, `Unproven` if all of its
    validators lie, and `Refused` if they turn it away for good. `tls` can hold a private authority
    or a client certificate: in one context, or in one for each node by its number. A context that
    trusts a port's own certificate may trust no other. `token` goes only to the first validator that is
    named, so it needs `node`. Threads may share a client, but a forked child must make its own.

    It reads the log from the mirrors that the cluster file lists, and first from the one called `mirror`.
    A read by topic then rests on their attestations. With `signers`, which are mirrors or validators by name
    or number, it rests on `agree` of those instead, and by default on all.

    It follows changes of the members and their keys by itself. `node` is a seat, whoever holds it, but
    `tls` goes by node id. Given a folder for `proofs`, it keeps the handover proofs across restarts.

    It opens sealed payments with the files `view_keys`, and by default with the one that
    `TIDELOG_VIEW_KEYS` names, or else with `view.keys` beside the cluster file. A read raises
    `LacksViewKey` if one of its own party's keys is missing. With no key at all, a read by topic does so
    too and any other warns, unless the client is `sealed`.

    A submission that is turned away after an attempt that may have arrived raises `TimeoutError` at
    once, since its outcome is unknown.

    What gets no answer is sent again. A validator knows such a retry for as long as it is in its retry
    cache: its newest 64 MB, 400,000 transactions or 8,192 batches. Later, or at another validator,
    the same bytes can be saved twice. What must count only once is paid through a `Gateway`.
    """

    # `proofs` gains that a restart never trusts retired keys again. Off because a library should write
    # nowhere unasked. Turn it on unless the cluster file is kept up to date. See
    # journal/decisions/members/clients-across-epochs.md.
    # `sealed` gains the payers and times of a topic for a firm that is no party. Off because a payee that
    # has mislaid its keys would pass over all its payments. See
    # journal/decisions/reading/reading-sealed-payments.md.
    def __init__(
        self,
        cluster: Cluster,
        node: int | Sequence[int] | None = None,
        *,
        token: str | None = None,
        tls: SSLContext | Mapping[int, SSLContext] | None = None,
        timeout: float = 60,
        mirror: str | None = None,
        signers: Iterable[str | int] | None = None,
        agree: int | None = None,
        proofs: str | os.PathLike[str] | None = None,
        view_keys: Iterable[str | os.PathLike[str]] | None = None,
        sealed: bool = False,
    ):
        if node is None:
            if token is not None:
                raise ValueError(
                    "name the validator that the token is for, or validator 0 would get it"
                )
            node = 0
        nodes = [node] if isinstance(node, int) else list(dict.fromkeys(node))
        most_seats = max([cluster.n, *(it.n for it in cluster.former_codes)])
        if not nodes or not all(0 <= it < most_seats for it in nodes):
            raise ValueError(f"name one or more validators from 0 to {cluster.n - 1}, not {node}")
        if max(nodes) >= cluster.n:
            warn(f"a charter has removed seat {max(nodes)}, so others are used", stacklevel=2)
        if isinstance(signers, str):
            raise TypeError(f"signers are a list: write signers=[{signers!r}]")
        if agree is not None and (signers is None or agree < 1):
            raise ValueError(
                "`agree` is how many of `signers` must attest: name them, and at least 1"
            )
        if not cluster.text:
            raise ValueError("a client needs the whole cluster file: use `Cluster.load`")
        if isinstance(view_keys, str):
            raise TypeError(f"view keys are a list of files: write view_keys=[{view_keys!r}]")
        key_files = [cluster.folder / "view.keys"] if cluster.folder else []
        if view_keys is None and (named := os.environ.get("TIDELOG_VIEW_KEYS")):
            view_keys = [named]
        if view_keys is not None:
            key_files = [Path(it).absolute() for it in view_keys]
            # The native client passes over a file that does not exist.
            for file in key_files:
                file.stat()
        self._cluster = cluster
        self._native, ports, jobs = open_client(
            {
                "cluster_file": cluster.text,
                "addresses": cluster.addresses,
                "home": nodes[0],
                "spares": nodes[1:],
                "mirror": mirror,
                "signers": None if signers is None else [*map(str, signers)],
                "agree": agree,
                "token": token or None,
                "timeout": timeout,
                "proofs": None if proofs is None else Path(proofs).absolute(),
                "view_key_files": key_files,
                "sealed": sealed,
            }
        )
        contexts = tls if isinstance(tls, SSLContext) else dict(tls or {})
        for context in {contexts} if isinstance(contexts, SSLContext) else set(contexts.values()):
            refuse_ports_that_can_sign(context, ports)
            refuse_ports_that_can_pose(context)
        Thread(target=serve, args=(jobs, contexts), name="tidelog-tls", daemon=True).start()

    @property
    def cluster(self) -> Cluster:
        """The cluster with all the handovers that this client has followed. It verifies its receipts."""
        cluster = self._cluster
        self._cluster = cluster = cluster.follow(self._native.handovers(cluster.epoch))
        return cluster

    # `compact` gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off
    # because it waits for f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were
    # saved. Turn it on for receipts that are archived or shown to outsiders, while validators keep
    # up. See journal/decisions/reading/receipts.md and journal/decisions/reading/page-receipts.md.
    def submit(self, transaction: bytes, *, compact: bool = False) -> Saved:
        """Waits until `transaction` is saved. After a `TimeoutError` the outcome is unknown.

        A `compact` receipt is smaller than one of pages and shows no other transaction, but it
        waits until f + 1 validators have downloaded the batch.
        """
        return submit(self._native, transaction, compact)

    # `compact` is off, and worth turning on, for the same reasons as in `submit`. See
    # journal/decisions/reading/receipts.md.
    def stream(self, transactions: Iterable[bytes], *, compact: bool = False) -> Iterator[Saved]:
        """Submits all `transactions`, many at a time, and yields each once it is saved.

        Results come in the order given, which need not be that of the log. Another thread draws from
        `transactions`, up to 32 MB ahead of the results, so it may block or be endless. If it raises,
        that comes out here after all before it. If the stream ends in any other way, the outcome of
        what was drawn and not yielded is unknown.
        """
        return stream(self._native, transactions, compact)

    def receipt(self, slot: int, index: int) -> Saved:
        """The transaction at any position, with its receipt."""
        _check_position(slot, index)
        with running(self._native.receipt(slot, index)) as answers:
            receipt = json.loads(next(answers))
        return by_receipt(self.cluster, receipt)

    def renew(self, receipt: Json | str | bytes) -> Saved:
        """The transaction of `receipt`, with a receipt by the present members' keys.

        Raises `Unproven` if they prove anything else there, as they do if retired keys have forged it.
        """
        self.head()
        old = verified(self.cluster.accepting_retired_keys(), receipt)
        fresh = self.receipt(old.slot, old.index)
        claimed, proven = ((it.data, it.kind, it.slot_time) for it in (old, fresh))
        require(claimed == proven, "the log has something else there, so the receipt is forged")
        fresh.disclosure = old.disclosure
        return fresh

    def verify_statement(
        self,
        path: str | os.PathLike[str],
        on_payment: Callable[[Counted], object] = lambda _: None,
        *,
        signers: Iterable[int] | None = None,
        agree: int | None = None,
        on_unreadable: Callable[[Unreadable], object] = refuse_undisclosed,
    ) -> Statement:
        """As `tidelog.verify_statement`, but it relies on no retired key: it reads the period again.

        That read rests on `agree` of the `signers` too. Once too few of them are left, the listed mirrors
        make up the number, or else it raises `RetiredKeys`. Only its return shows that the payments are true.
        """
        self.head()
        stated, proven = sha256(), sha256()

        def text(it: Counted | Unreadable) -> bytes:
            return repr(
                (it, it.time, it.transaction if isinstance(it, Unreadable) else b"")
            ).encode()

        def note(in_log: Counted | Unreadable, it: Counted | Unreadable) -> object:
            stated.update(text(in_log))
            return on_payment(it) if isinstance(it, Counted) else on_unreadable(it)

        cluster = self.cluster.accepting_retired_keys()
        chosen = None if signers is None else [*{*signers}]
        it = check_statement(cluster, path, note, chosen, agree)
        reader = copy(self)
        reader._native = self._native.without_view_keys()
        if chosen:
            try:
                reader._native = reader._native.confirming(chosen, agree or len(chosen))
            except ValueError as error:
                raise RetiredKeys(str(error)) from None
        for payment in reader.entries(
            topic=it.topic,
            since=it.since,
            until=it.until,
            on_unreadable=lambda it: proven.update(text(it)),
        ):
            proven.update(text(payment))
        is_true = stated.digest() == proven.digest()
        require(is_true, "the log has other payments in that period, so the statement is forged")
        return it

    def follow(self, slot: int = 0) -> Iterator[Entry]:
        """Yields the log as it is from `slot` on, whether it counts or not, and waits for more at the end.

        Empty and invalid slots are proven too, so a validator can hold the log back but cannot
        leave anything out of it.
        """
        _check_position(slot)
        with running(self._native.follow(slot)) as pages:
            for page in pages:
                yield from map(Entry._make, page)

    # `unsigned` gains the history of a cluster that an earlier release founded. Off because any member
    # can make such an entry in another's name. Turn it on to read unsigned payments. See
    # journal/decisions/reading/reading-signed-payments.md.
    # `memos` gains a look back over up to 32,768 slots that outlasts restarts; the time saved was
    # not measured. Off because a library should write nowhere unasked. Turn it on for a reader that
    # may be restarted often. See journal/bugs/reading/look-back-begins-anew.md.
    def entries(
        self,
        slot: int = 0,
        *,
        topic: str | bytes | None = None,
        since: Time | None = None,
        until: Time | None = None,
        unsigned: bool = False,
        memos: str | os.PathLike[str] | None = None,
        on_unreadable: Callable[[Unreadable], object] = warn_if_broken,
    ) -> Iterator[Counted]:
        """Yields each payment once, with its `payer`, `account` and `key`, and waits for more at the end.

        With a `topic` it yields only the payments of that, and downloads little else. That none is left
        out is proven too, which waits for the signers, or without any until f + 1 validators have the slots.
        While too few signers attest, it warns and checks whole batches, if the link carries those.

        With `since` and `until` it yields only those with `since <= time < until`, and ends once the log has
        reached `until`. That raises `Refused` if the log has no time there.

        An `unsigned` read also yields plain transactions, and the payments from before 0.3.0. Any
        other raises `Refused` if it begins there. For those payments it first looks back, for up to 32,768
        slots. Given a folder of its own for `memos`, it keeps that progress across restarts.

        A sealed payment that the view keys do not open is not yielded, and goes to `on_unreadable`.

        A read by topic raises `Misled` if its signers turn out to have lied about what it has yielded.
        """
        wanted = topic.encode() if isinstance(topic, str) else topic
        if wanted and len(wanted) > MAX_TOPIC_BYTES:
            raise Refused(400, f"a topic has at most {MAX_TOPIC_BYTES} bytes")
        _check_position(slot)
        folder = Path(memos).absolute() if unsigned and memos is not None else None
        if folder:
            folder.mkdir(parents=True, exist_ok=True)
        return self._entries(
            slot, wanted, unsigned, folder, [*map(in_rfc_3339, [since, until])], on_unreadable
        )

    def head(self) -> int:
        """A slot that is later than all that was saved before this call."""
        with running(self._native.head()) as answers:
            return next(answers)

    def _entries(
        self,
        first: int,
        topic: bytes | None,
        unsigned: bool,
        memos: Path | None,
        period: list[str | None],
        on_unreadable: Callable[[Unreadable], object],
    ) -> Iterator[Counted]:
        with running(self._native.entries(first, topic, unsigned, memos, period)) as pages:
            was_whole = has_passed_over = False
            for page in pages:
                why = self._native.reading_whole() if topic is not None else None
                if why and not was_whole:
                    warn(f"whole batches are being downloaded, since {why}", stacklevel=2)
                was_whole = why is not None
                for slot, index, millis, data, signed in page:
                    time = time_of(millis) if millis else None
                    if signed:
                        payer, account, key, topics, deadline, disclosure, reason = signed
                        if reason:
                            if not has_passed_over and self._native.is_shut_out():
                                warn_of_no_keys(on_unreadable, "name your party's as `view_keys`")
                            has_passed_over = True
                            fields = payer, account, tuple(topics), reason, data
                            on_unreadable(Unreadable(slot, index, time, *fields))
                            continue
                        not_after = None if deadline is None else time_of(deadline)
                        paid = SignedPayment(
                            payer,
                            key,
                            tuple(topics),
                            data,
                            account=account,
                            not_after=not_after,
                            disclosure=disclosure,
                        )
                        yield Counted(slot, index, data, paid, time)
                    else:
                        earlier = UnsignedPayment.parse(data)
                        yield Counted(slot, index, earlier.data if earlier else data, earlier, time)


def _check_position(slot: int, index: int = 0) -> None:
    if not (0 <= slot < 1 << 64 and 0 <= index < 1 << 32):
        raise Refused(400, f"no log has the position {slot}.{index}")
