"""Reading a handover proof (rule H5) and its charter (rule H1). `Cluster` verifies what they say."""

from typing import Any, NamedTuple

from .hashing import ZERO, digest, join
from .parties import Parties
from .postcard import Reader, varint
from .times import MINUTE_MILLIS, SlotTime
from .untrusted import Json, require

SIGNATURE_BYTES = 64
# The protocol whose charters have an extension of named parts.
WITH_PARTS = 5
# What a number has added if an optional part follows: a block's table, minute or timing, or an
# ack's epoch.
HAS_TABLE, HAS_MINUTE, HAS_TIMING, HAS_EPOCH = 1 << 32, 1 << 33, 1 << 34, 1 << 16


class Charter(NamedTuple):
    """What a verifier needs of a charter."""

    hash: bytes
    cluster: bytes
    epoch: int
    previous: bytes
    signing_keys: list[bytes]
    # As the cluster file lists them.
    payers: list[dict[str, Any]]
    # The keys of its validators and of its mirrors by node id, and how many mirrors must agree.
    validators: dict[int, bytes]
    mirrors: dict[int, bytes]
    agree: int
    parties: Parties


class LastBlock(NamedTuple):
    """The block with which an epoch ends."""

    hash: bytes
    number: int
    end_slot: int
    time: SlotTime
    beat: int


class Handover(NamedTuple):
    """A proof whose signatures are not verified yet."""

    block: LastBlock
    charter: Charter
    # As a receipt has its acks.
    signatures: list[Json]


def parse_handover(data: bytes) -> Handover:
    """The `proof` of a `[[handover]]` table."""
    it = Reader(data)
    number, parent, first_slot = it.number(), it.fixed(), it.number()
    flagged, roots = it.number(), it.fixed(3 * len(ZERO))
    table = it.fixed() if flagged & HAS_TABLE else b""
    minute = [it.number()] if flagged & HAS_MINUTE else []
    label, time, beat = b"tidelog/block/", SlotTime(sum(minute) * MINUTE_MILLIS), 0
    if flagged & HAS_TIMING:
        millis, checked, beat, floor = (it.number() for _ in range(4))
        label = join(b"tidelog/timed-block/", millis, checked, beat, floor)
        time = SlotTime(millis, is_exact=True, is_checked=bool(checked))
    slot_count = flagged & ~(HAS_TABLE | HAS_MINUTE | HAS_TIMING)
    block = digest(label, number, parent, first_slot, slot_count, roots, table, *minute)
    charter, signatures = _charter(it.blob()), it.several(lambda: _ack(it))
    rows = it.several(lambda: join(*(it.number() for _ in range(4)), it.fixed()))
    names = it.fixed()
    root = digest(b"tidelog/accounts/", len(rows), *rows, names)
    is_its_table = table == root if table else (rows, names) == ([], ZERO)
    require(is_its_table, "the table of accounts is not that of the last block")
    require(it.is_done, "something follows the proof")
    return Handover(
        LastBlock(block, number, first_slot + slot_count, time, beat),
        charter,
        signatures,
    )


def founding_extension(key_retention: dict[str, Any]) -> bytes:
    """The `extension` that a cluster file of protocol 5 stands for (rules F8 and H1)."""
    accounts = sorted((int(it), own) for it, own in key_retention.get("accounts", {}).items())
    numbers = [key_retention["seconds"], len(accounts), *(it for pair in accounts for it in pair)]
    parts, name, version, body = 1, b"key_retention", 1, b"".join(map(varint, numbers))
    return b"".join(
        [varint(parts), varint(len(name)), name, varint(version), varint(len(body)), body]
    )


def _ack(it: Reader) -> Json:
    signer = it.number()
    ack: Json = {"signer": signer & ~HAS_EPOCH, "signature": it.fixed(SIGNATURE_BYTES).hex()}
    return {**ack, "epoch": it.number()} if signer & HAS_EPOCH else ack


def _charter(data: bytes) -> Charter:
    it = Reader(data)

    def node() -> tuple[int, bytes]:
        number, _name, _contact, _peer, _client = it.number(), *(it.blob() for _ in range(4))
        return number, it.fixed()

    def seat() -> tuple[int, bytes]:
        key, _voting_key, _possession, _share = node(), it.fixed(96), it.fixed(48), it.number()
        return key

    def payer() -> dict[str, Any]:
        account, name = it.number(), it.blob().decode()
        keys = it.several(lambda: {"number": it.number(), "public": it.fixed().hex()})
        return {"account": account, "name": name, "key": keys}

    def part(extension: Reader) -> tuple[tuple[bytes, int], bytes]:
        return (extension.blob(), extension.number()), extension.blob()

    cluster, epoch, previous = it.fixed(), it.number(), it.fixed()
    protocol, _window_and_leader_views = it.number(), it.fixed(2)
    seats, _coin_key, payers = it.several(seat), it.blob(), it.several(payer)
    mirrors, [agree] = dict(it.several(node)), it.fixed(1)
    _last_node, _first_leader, _keep_from = (it.number() for _ in range(3))
    extension = Reader(it.blob())
    parts = extension.several(lambda: part(extension)) if protocol == WITH_PARTS else []
    parties = dict(parts).get((b"parties", 1))
    require(it.is_done, "something follows the charter")
    signing_keys = [key for _, key in seats]
    return Charter(
        digest(b"tidelog/charter/", data),
        cluster,
        epoch,
        previous,
        signing_keys,
        payers,
        dict(seats),
        mirrors,
        agree,
        Parties.parse(parties) if parties else Parties(),
    )
