"""Checking receipts (rule F11), the proofs of runs (rule P8), and leaves of checkpoints (rule F10).

A receipt is checked as a run of one transaction.
"""

from base64 import b64encode
from collections.abc import Callable, Sequence
from copy import deepcopy
from functools import partial
from typing import Any, NamedTuple

from .batch import transactions
from .cluster import Cluster
from .envelopes import Cancellation, Envelope, SignedPayment
from .errors import Unproven
from .hashing import ZERO, Branch, join, path_root, whole_branch
from .kinds import COUNTED, LEGACY, kind_in, meaning
from .order import BEYOND_EPOCH, ordered_header
from .pages import Pages
from .sealing import ViewKeys, unseal
from .times import MINUTE_MILLIS, NO_TIME, SlotTime, leaf_time, time_of
from .unsigned import UnsignedPayment
from .untrusted import (
    Json,
    as_base64,
    as_digest,
    as_number,
    as_object,
    as_path,
    decode_text,
    parse,
    require,
    untrusted,
)
from .verdict import judge_whole

CHECKPOINT_ACK = 2
UNCOUNTED = "the transaction does not count there: its batch is stale, or is not one that can pay"
LEAF_OPTIONS = ["kind", "minute", "exact"]
PARTS = {"pages": ["order", "pages"], "compact": ["log", "path"], "whole": ["order", "body"]}


class Entry(NamedTuple):
    """A transaction at its position in the log."""

    slot: int
    index: int  # type: ignore[assignment]
    data: bytes


class Held(NamedTuple):
    """What one slot holds, or lists under a topic, and the slot's kind and time."""

    kind: int
    entries: list[Entry]
    time: SlotTime = NO_TIME


class Saved:
    """A transaction whose position has been verified."""

    __slots__ = ("_prove", "data", "disclosure", "index", "kind", "slot", "slot_time")

    def __init__(
        self,
        slot: int,
        index: int,
        data: bytes,
        prove: Callable[[int], Json],
        kind: int = LEGACY,
        time: SlotTime = NO_TIME,
    ):
        require(meaning(kind, time, data) is not None, UNCOUNTED)
        self.slot, self.index, self.data, self._prove = slot, index, data, prove
        self.kind, self.slot_time = kind, time
        # What opens it, if it is sealed and that is known.
        self.disclosure: bytes | None = None

    @property
    def entry(self) -> Entry:
        """What a reader will find in the log."""
        return Entry(self.slot, self.index, self.data)

    @property
    def counts(self) -> bool:
        """False for an expired payment, and for a copy of an unsigned one that is not valid here."""
        if envelope := Envelope.in_slot(self.slot_time, self.data):
            return not envelope.is_expired(self.slot_time)
        payment = UnsignedPayment.parse(self.data)
        return payment is None or self.slot in payment.valid_slots

    @property
    def receipt(self) -> Json:
        """What proves this to anybody with the cluster file. It is put together at each call."""
        transaction, proof = b64encode(self.data).decode(), deepcopy(self._prove(self.index))
        receipt = {
            "slot": self.slot,
            "index": self.index,
            "transaction": transaction,
            "proof": proof,
        }
        return {**receipt, "disclosure": self.disclosure.hex()} if self.disclosure else receipt

    def __repr__(self) -> str:
        return f"Saved(slot={self.slot}, index={self.index}, data={self.data!r})"


class Run(NamedTuple):
    """Transactions that are said to be side by side in a batch, and their joint path if any."""

    first_index: int
    transactions: Sequence[bytes]
    path: Sequence[bytes] = ()


def verify(cluster: Cluster, receipt: Json | str | bytes) -> Entry:
    """What a receipt proves, be it parsed or still text. Raises `Unproven` if that is nothing."""
    return verified(cluster, receipt).entry


def verify_payment(
    cluster: Cluster, receipt: Json | str | bytes, *, view_keys: ViewKeys | None = None
) -> SignedPayment | UnsignedPayment:
    """The payment that a receipt shows to count, with its `payer` and its `key`.

    An unsigned one has None for a payer, and may count at an earlier copy (rule E4).
    Raises `Unproven` also for a true receipt of a plain transaction, of a cancellation, or of a
    payment that was ordered after its deadline. So it does for a sealed payment, unless the receipt
    has its disclosure or `view_keys` open it, and for one that is broken for the party of those keys.
    """
    saved = verified(cluster, receipt)
    match _opened(cluster, saved, view_keys):
        case Envelope() as envelope:
            payment = signed_payment(cluster, saved.kind, envelope)
            if envelope.is_cancellation:
                raise Unproven(f"{payment.payer} has cancelled that key, and pays nothing")
            require(saved.counts, "the payment was ordered after its deadline, and pays nothing")
            return payment
        case UnsignedPayment() as unsigned:
            require(saved.counts, f"the payment is not valid in slot {saved.slot}")
            return unsigned
    raise Unproven("the transaction is plain, and no payment")


def verify_cancellation(cluster: Cluster, receipt: Json | str | bytes) -> Cancellation:
    """The key that a receipt shows to pay nothing, since it was cancelled or its payment was late.

    Raises `Unproven` also for a true receipt of anything else.
    """
    saved = verified(cluster, receipt)
    match _opened(cluster, saved, None):
        case Envelope() as envelope if envelope.is_cancellation or not saved.counts:
            it = signed_payment(cluster, saved.kind, envelope)
            if envelope.is_cancellation:
                return Cancellation(it.payer, it.account, it.key, "cancellation")
            return Cancellation(it.payer, it.account, it.key, "late")
    raise Unproven("the transaction is no cancellation, and no payment that was late")


def _opened(
    cluster: Cluster, saved: Saved, view_keys: ViewKeys | None
) -> Envelope | UnsignedPayment | str | None:
    """The meaning of `saved`, which is not sealed."""
    found, account = meaning(saved.kind, saved.slot_time, saved.data), saved.kind - COUNTED
    if not isinstance(found, Envelope) or not found.sealed:
        return found
    if view_keys:
        parties, payer = cluster.parties_at(saved.slot), cluster.payer(account)
        own = view_keys.open(cluster.id, parties, payer, account, found)
        require(own != "broken", "the payment is broken for the party of these view keys")
        if isinstance(own, Envelope):
            return own
    if not saved.disclosure:
        raise Unproven("the transaction is sealed, and the receipt has no disclosure")
    return disclosed(cluster, account, found, saved.disclosure)


def disclosed(cluster: Cluster, account: int, envelope: object, disclosure: bytes) -> Envelope:
    """What `envelope` holds, if it is a sealed one from `account` that `disclosure` opens."""
    if isinstance(envelope, Envelope) and (it := unseal(cluster.id, account, envelope, disclosure)):
        return it
    raise Unproven("its disclosure does not open the transaction")


def signed_payment(cluster: Cluster, kind: int, envelope: Envelope) -> SignedPayment:
    """The payment that `envelope` is in a counted slot of that kind."""
    account, fields = kind - COUNTED, (envelope.key, envelope.topics, envelope.data)
    not_after = None if envelope.not_after is None else time_of(envelope.not_after)
    return SignedPayment(
        cluster.payer(account),
        *fields,
        account=account,
        not_after=not_after,
        disclosure=envelope.disclosure,
    )


def verified(cluster: Cluster, receipt: Json | str | bytes) -> Saved:
    """The transaction of a receipt that holds, be that parsed or still text."""
    with untrusted():
        parsed = parse(decode_text(receipt)) if isinstance(receipt, str | bytes) else receipt
        return by_receipt(cluster, parsed)


def by_receipt(cluster: Cluster, receipt: Any) -> Saved:
    """The transaction of a receipt that holds."""
    [kind] = as_object(receipt, ["slot", "index", "transaction", "proof"], ["disclosure"])["proof"]
    require(kind in PARTS, f"{kind!r} is no kind of receipt")
    proof = as_object(receipt["proof"][kind], PARTS[kind])
    run = Run(as_number(receipt["index"]), [as_base64(receipt["transaction"])])
    if kind == "pages":
        [saved] = by_pages(cluster, proof["order"], proof["pages"], [run])
    elif kind == "whole":
        saved = _by_whole_batch(cluster, proof, run.first_index, run.transactions[0])
    else:
        [saved] = by_checkpoint(cluster, proof["log"], [run._replace(path=as_path(proof["path"]))])
    require(as_number(receipt["slot"]) == saved.slot, "the proof is about another slot")
    if "disclosure" in receipt:
        saved.disclosure = as_digest(receipt["disclosure"])
        found = meaning(saved.kind, saved.slot_time, saved.data)
        disclosed(cluster, saved.kind - COUNTED, found, saved.disclosure)
    return saved


def _by_whole_batch(cluster: Cluster, proof: Json, index: int, data: bytes) -> Saved:
    slot, header, kind, time = ordered_header(cluster, proof["order"])
    batch = judge_whole(cluster.code_of(slot), slot, header, proof["body"])
    holds = (index, data) in transactions(batch, header["count"])
    require(holds, "the transaction is not at that index of its batch")
    return Saved(slot, index, data, lambda _: {"whole": proof}, kind, time)


def by_pages(cluster: Cluster, order: Json, proof: Json, runs: Sequence[Run]) -> list[Saved]:
    """The transactions of `runs` in order, if one page proof shows them all."""
    claims = [it for run in runs for it in enumerate(run.transactions, run.first_index)]
    claimed = dict(claims)
    # The same bytes, sent twice, get one index. Different ones must not.
    require(all(claimed[index] == data for index, data in claims), "an index is given out twice")
    slot, header, kind, time = ordered_header(cluster, order)
    pages = Pages(cluster.code_of(slot), header, claimed, proof)

    def prove(index: int) -> Json:
        return {"pages": {"order": order, "pages": pages.proof(index)}}

    return [Saved(slot, index, data, prove, kind, time) for index, data in claims]


def by_checkpoint(cluster: Cluster, log: Json, runs: Sequence[Run]) -> list[Saved]:
    """The transactions of `runs` in order, if each run has a path to the contents in `log`."""
    slot, kind, time, count, root = contents_of(cluster, log)
    require(count > 0, "the batch holds no transactions")

    def prove(branch: Branch, index: int) -> Json:
        return {"compact": {"log": log, "path": [it.hex() for it in branch.joint_path([index])]}}

    saved = []
    for run in runs:
        claimed = dict(enumerate(run.transactions, run.first_index))
        branch = whole_branch(claimed, count, run.path)
        holds = all(run.transactions) and branch.root == root
        require(holds, "the transaction is not at that index of its batch")
        prove_one = partial(prove, branch)
        saved += [
            Saved(slot, index, data, prove_one, kind, time) for index, data in claimed.items()
        ]
    return saved


def contents_of(cluster: Cluster, proof: Json) -> tuple[int, int, SlotTime, int, bytes]:
    """A slot, with its kind and time, and the count and the root of its transactions, if it has any."""
    as_object(proof, ["checkpoint", "acks", "leaf", "path"])
    leaf = as_object(proof["leaf"], ["slot", "header", "contents"], LEAF_OPTIONS)
    slots, root = acked_checkpoint(cluster, proof, [time := leaf_time(leaf)])
    slot, kind, contents = as_number(leaf["slot"]), kind_in(leaf), None
    if (fields := leaf["contents"]) is not None:
        as_object(fields, ["count", "root", "topics"])
        contents = (
            as_number(fields["count"]),
            as_digest(fields["root"]),
            as_digest(fields["topics"]),
        )
    data = slot_leaf(slot, kind, as_digest(leaf["header"]), contents, time)
    found = path_root(data, slot, slots, as_path(proof["path"]))
    require(found == root, f"the checkpoint has something else in slot {slot}")
    return (slot, kind, time, *contents[:2]) if contents else (slot, kind, time, 0, ZERO)


def acked_checkpoint(cluster: Cluster, proof: Json, times: Sequence[SlotTime]) -> tuple[int, bytes]:
    """The size and the root of a proof's `checkpoint`, if its `acks` sign that and may sign for `times`."""
    checkpoint = as_object(proof["checkpoint"], ["slots", "root"])
    slots, root = as_number(checkpoint["slots"]), as_digest(checkpoint["root"])
    if last := cluster.check_acks(proof["acks"], CHECKPOINT_ACK, slots, root):
        require(slots <= last.end_slot, BEYOND_EPOCH)
        require(all(it.is_covered_by(last.time) for it in times), BEYOND_EPOCH)
    return slots, root


def slot_leaf(
    slot: int,
    kind: int,
    header: bytes,
    contents: tuple[int, bytes, bytes] | None,
    time: SlotTime = NO_TIME,
) -> bytes:
    """What a checkpoint holds for a slot. A valid batch's `contents` are its count and its two roots."""
    fields = join(slot, header, int(contents is not None), *(contents or (0, ZERO, ZERO)))
    if time.is_exact:
        return join(b"tidelog/timed-slot/", kind, fields, time.millis, time.is_checked)
    label = b"" if kind == LEGACY else join(b"tidelog/slot/", kind)
    return join(label, fields, time.millis // MINUTE_MILLIS or b"")
