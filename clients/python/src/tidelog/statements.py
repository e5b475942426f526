"""Checking a statement: all payments of one topic in one period (rule X20)."""

import json
import re
from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from io import TextIOWrapper
from itertools import pairwise
from os import PathLike

from .attested import as_node, attesters, block_part
from .cluster import Cluster
from .entries import Counted, counted
from .envelopes import Envelope, Unreadable
from .handovers import parse_handover
from .hashing import digest
from .kinds import COUNTED
from .order import beat_of, block_hash, check_order_acks
from .proofs import Held, disclosed, signed_payment
from .reads import Slots
from .times import MINUTE_MILLIS, as_millis, as_minute, block_time, leaf_time, time_of
from .topics import index_root, topic_page
from .untrusted import (
    Json,
    as_base64,
    as_digest,
    as_list,
    as_number,
    as_object,
    parse,
    require,
    untrusted,
)

MAX_LINE_BYTES = 64 << 20
# By these first bytes, `tidelog verify` tells a statement from a receipt.
OPENING, OPENING_BYTES = re.compile(r'\s*\{\s*"statement"'), 64
MIRRORS_AT_MINUTE, MIRRORS = 12, 13
NO_SIGNERS = "it rests on attestations, and no mirrors are listed: name `signers`"


@dataclass(frozen=True)
class Statement:
    """What a true and complete statement is about, and how many `payments` it has.

    If it rests on `retired` keys, it is only as good as those are secret. The period has `sealed` more
    payments, which the statement does not disclose.
    """

    topic: bytes
    since: datetime
    until: datetime
    payments: int
    retired: bool
    sealed: int = 0


def refuse_undisclosed(it: Unreadable) -> None:
    """Anybody can take a disclosure out of a statement, so by default one without it is refused."""
    require(
        False,
        f"it does not disclose the payment at {it.slot}.{it.index}: have the topic's owner make it, "
        "or pass `on_unreadable`",
    )


def verify_statement(
    cluster: Cluster,
    path: str | PathLike[str],
    on_payment: Callable[[Counted], object] = lambda _: None,
    *,
    signers: Iterable[int] | None = None,
    agree: int | None = None,
    on_unreadable: Callable[[Unreadable], object] = refuse_undisclosed,
) -> Statement:
    """Checks a file that `tidelog statement` has printed, offline and one line at a time.

    It calls `on_payment` with each payment once that is proven. Only its return shows that they are all:
    otherwise it raises `Unproven`. Attestations count from the listed mirrors, or else from `agree` of
    the nodes with the ids `signers`, and by default from all of those. A sealed payment that the statement
    does not disclose goes to `on_unreadable`, which by default raises `Unproven`.
    """

    def hand_out(_: object, it: Counted | Unreadable) -> object:
        return on_payment(it) if isinstance(it, Counted) else on_unreadable(it)

    return check_statement(cluster, path, hand_out, signers, agree)


def check_statement(
    cluster: Cluster,
    path: str | PathLike[str],
    on_payment: Callable[[Counted | Unreadable, Counted | Unreadable], object],
    signers: Iterable[int] | None,
    agree: int | None,
) -> Statement:
    """The same, where `on_payment` gets each payment as the log has it, and then as it is disclosed."""
    if agree is not None and (signers is None or agree < 1):
        raise ValueError("`agree` is how many of `signers` must attest: name them, and at least 1")
    with open(path, "rb") as file:
        is_wide = file.peek(2).startswith((BOM_UTF16_LE, BOM_UTF16_BE))
        encoding = "utf-16" if is_wide else "utf-8-sig"
        opening = file.peek(OPENING_BYTES)[:OPENING_BYTES].decode(encoding, "ignore")
        require(bool(OPENING.match(opening)), "it does not begin as a statement does")
        text = TextIOWrapper(file, encoding, newline="\n")
        lines, count, sealed = _lines(text), 0, 0
        with untrusted():
            heading = as_object(next(lines), ["statement"])["statement"]
            checker = _Checker(cluster, heading, None if signers is None else {*signers}, agree)
        for payment in checker.payments(lines):
            on_payment(payment, shown := checker.disclose(payment))
            count, sealed = (
                count + isinstance(shown, Counted),
                sealed + isinstance(shown, Unreadable),
            )
    # Its handovers may have come after the pages whose keys they retire.
    checker.cluster.refuse_retired_keys(checker.oldest_epoch)
    retired = checker.oldest_epoch < checker.cluster.epoch
    return Statement(
        checker.topic, time_of(checker.since), time_of(checker.until), count, retired, sealed
    )


def is_whole(text: bytearray) -> bool:
    """Whether a statement from a trusted maker goes on to a slot after its period. Nothing is verified."""
    lines = map(json.loads, _backwards(text))
    try:
        until = _period(json.loads(text[: text.index(b"\n")])["statement"])[1]
        last = next(lines)
        if "checkpointed" in last:
            return leaf_time(last["checkpointed"]["page"]["slots"][-1]).millis >= until
        first, page = last["attested"]["first"], last["attested"]["page"]
        end = first + sum(len(it["slots"]) for it in page["parts"])
        earlier = (it["attested"]["page"]["blocks"] for it in lines if "attested" in it)
        blocks = page["blocks"] or next(filter(None, earlier))
        return any(it["first_slot"] < end and block_time(it).millis >= until for it in blocks)
    except (LookupError, TypeError, ValueError, StopIteration):
        return False


def _backwards(text: bytearray) -> Iterator[bytearray]:
    """Its lines, from the last."""
    end = len(text) - 1
    while end > 0:
        start = text.rfind(b"\n", 0, end) + 1
        yield text[start : end + 1]
        end = start - 1


def _lines(text: TextIOWrapper) -> Iterator[Json]:
    while line := text.readline(MAX_LINE_BYTES + 1):
        require(len(line) <= MAX_LINE_BYTES, "a line has more than 64 MiB")
        if line.strip(" \t\n\f\r"):
            yield parse(line)


class _Checker:
    def __init__(
        self, cluster: Cluster, heading: Json, signers: set[int] | None, agree: int | None
    ):
        self.since, self.until = _period(heading)
        require(as_digest(heading["cluster"]) == cluster.id, "it is about another cluster")
        self.cluster, self.topic = cluster, as_base64(heading["topic"])
        require(self.since < self.until, "its period does not end after it begins")
        self.oldest_epoch = 1 << 64
        # Without the handovers that the statement brings.
        self._known = cluster
        self._signers, self._agree = signers, agree
        # The blocks that were proven last, and the epoch of their acks.
        self._blocks, self._epoch = list[Json](), 0
        self._faulty = set[tuple[int, int]]()
        # The keys of the mirrors of epoch 0 and how many must agree, if the statement proves them.
        self._mirrors: tuple[dict[int, bytes], int] | None = None
        # Those of the line before that have opened nothing yet, by position.
        self._disclosures = dict[tuple[int, int], bytes]()

    def disclose(self, it: Counted | Unreadable) -> Counted | Unreadable:
        """A payment that `payments` has just yielded, opened if the statement discloses it."""
        if isinstance(it, Counted) or not (key := self._disclosures.pop((it.slot, it.index), None)):
            return it
        envelope = disclosed(self.cluster, it.account, Envelope.parse(it.transaction), key)
        paid = signed_payment(self.cluster, COUNTED + it.account, envelope)
        return Counted(it.slot, it.index, paid.data, paid, it.time)

    def _take_disclosures(self, listed: object) -> None:
        positions = []
        for position, key in as_list(listed):
            as_object(position, ["slot", "index"])
            positions.append((as_number(position["slot"]), as_number(position["index"], 32)))
            self._disclosures[positions[-1]] = as_digest(key)
        rises = all(one < other for one, other in pairwise(positions))
        require(rises and bool(positions), "its disclosures are none, or are out of order")

    def payments(self, lines: Iterable[Json]) -> Iterator[Counted | Unreadable]:
        """Those of the period. The slots must run without a gap from one before it to one after it."""
        next_slot, untimed, has_time, is_complete = None, list[Held](), False, False
        with untrusted():
            for line in lines:
                require(not is_complete, "a line follows its end")
                if [*line] == ["disclosures"] and not self._disclosures:
                    self._take_disclosures(line["disclosures"])
                    continue
                for slot, held in self._slots(line):
                    time = held.time.millis
                    if next_slot is None:
                        is_before = 0 < time < self.since
                        begins_the_log = slot == 0 and self.cluster.has_time_from_start
                        require(is_before or begins_the_log, "it begins after the period does")
                    elif slot < next_slot:
                        continue
                    require(next_slot in (None, slot), f"slot {next_slot} is missing from it")
                    next_slot = slot + 1
                    untimed += [held] if held.kind >= COUNTED and held.entries else []
                    if not time:
                        require(not has_time, f"slot {slot} has no time")
                        continue
                    if self.since <= time < self.until:
                        yield from counted(self.cluster, untimed)
                    untimed, has_time = [], True
                    is_complete |= time >= self.until
                require(not self._disclosures, "a disclosure opens no payment of the period")
        require(is_complete, "it ends before the period does")

    def _slots(self, line: Json) -> Iterable[tuple[int, Held]]:
        [(kind, body)] = line.items()
        if kind == "checkpointed":
            first = as_number(as_object(body, ["first", "page"])["first"])
            slots = topic_page(self.cluster, first, self.topic, body["page"])
            self._rely_on(body["page"]["acks"])
            return enumerate(slots, first)
        if kind == "attested":
            first = as_number(as_object(body, ["first", "page", "attestations"])["first"])
            return enumerate(self._attested(first, body["page"], body["attestations"]), first)
        if kind == "mirrors":
            self._take_mirrors(body)
        elif kind == "faulty":
            self._convict(as_number(as_object(body, ["slot", "proof"])["slot"]), body["proof"])
        else:
            require(kind == "handover", "it has a line where none of that kind belongs")
            epoch = parse_handover(as_base64(body)).charter.epoch
            self.cluster = self.cluster.follow(f'[[handover]]\nepoch = {epoch}\nproof = "{body}"')
        return []

    def _take_mirrors(self, listed: Json) -> None:
        as_object(listed, ["keys", "agree", "minute" if "minute" in listed else "times_ms", "acks"])
        keys = [(as_node(node), as_digest(key)) for node, key in as_list(listed["keys"])]
        agree, acks = as_number(listed["agree"]), as_list(listed["acks"])
        hashed = digest(b"tidelog/mirror-list/", agree, *(it for pair in keys for it in pair))
        if "minute" in listed:
            self.cluster.check_acks(acks, MIRRORS_AT_MINUTE, hashed, as_minute(listed["minute"]))
            times = [listed["minute"] * MINUTE_MILLIS]
        else:
            times = [*map(as_millis, as_list(listed["times_ms"]))]
            require(len(times) == len(acks), "its list of mirrors lacks a time for each ack")
            self.cluster.check_each_ack(acks, [(MIRRORS, hashed, time) for time in times])
        require(self._rely_on(acks) == 0, "the founders have not signed its mirrors")
        require(0 < agree <= len(keys), "its list of mirrors has an impossible `agree`")
        require(
            min(times) >= self.until, "its list of mirrors is from before the end of its period"
        )
        self._mirrors = dict(keys), agree

    def _rely_on(self, acks: list[Json]) -> int:
        """Notes the epoch of `acks`, which are verified."""
        epoch = int(acks[0].get("epoch", 0))
        self.oldest_epoch = min(self.oldest_epoch, epoch)
        return epoch

    def _attested(self, first: int, page: Json, attestations: list[list[Json]]) -> list[Held]:
        if blocks := as_list(as_object(page, ["blocks", "acks", "parts"])["blocks"]):
            check_order_acks(self.cluster, blocks[-1], page["acks"])
            for one, other in pairwise(blocks):
                rises = all(a <= b for a, b in zip(_reach(one), _reach(other), strict=True))
                is_parent = block_hash(one) == as_digest(other["parent"])
                require(rises and is_parent, "the blocks do not form a chain")
            self._blocks, self._epoch = blocks, self._rely_on(page["acks"])
        else:
            require(page["acks"] == [], "it has acks on no block")
        epoch, found = self.cluster.in_epoch(self._epoch), list[Held]()
        ids = epoch.mirrors if self._signers is None else self._signers
        agree = epoch.agree if self._signers is None else self._agree or len(ids)
        keys = {node: key for node, key in epoch.node_keys.items() if node in ids}
        if self._mirrors and self._epoch == 0 and self._signers is None:
            keys, agree = self._mirrors
        # The first charter's mirrors stand in for those of epoch 0 if nothing names these. They gain
        # nothing by it, since they may attest to the same blocks in epoch 1.
        stand_in = not agree and self._signers is None and self._epoch == 0 < self.cluster.epoch
        if stand_in:
            charter = self.cluster.in_epoch(1)
            keys = {node: key for node, key in charter.node_keys.items() if node in charter.mirrors}
            agree = charter.agree
        require(agree > 0, NO_SIGNERS)
        for part, words in zip(as_list(page["parts"]), as_list(attestations), strict=True):
            slot = first + len(found)
            block = next((it for it in self._blocks if slot < _reach(it)[1]), {})
            require(bool(block), f"it has no block for slot {slot}")
            slots, root = block_part(block, slot, self.topic, part, self._faulty)
            agreeing = attesters(epoch, keys, block, root, words)
            too_few = NO_SIGNERS if stand_in else f"too few of the signers attest to slot {slot}"
            require(len(agreeing) >= agree, too_few)
            self._known.refuse_retired_signers(self._epoch, agreeing, agree)
            found += slots
        return found

    def _convict(self, slot: int, proof: Json) -> None:
        held = Slots(self.cluster).held(slot, proof)
        self._rely_on(proof["chain"]["acks"])
        if "checkpoint" in proof["body"]:
            self._rely_on(proof["body"]["checkpoint"]["log"]["acks"])
        payer = proof["header"]["part"]["payer"]
        is_faulty = held.kind >= COUNTED and index_root(held) != as_digest(payer["topics"])
        require(is_faulty, f"slot {slot} does not prove a payer's key faulty")
        self._faulty.add((payer["account"], payer["term"]["key"]))


def _period(heading: Json) -> list[int]:
    """Its bounds in milliseconds. Statements from before protocol 5 have them in minutes."""
    if "since" in heading:
        as_object(heading, ["cluster", "topic", "since", "until"])
        return [as_minute(heading[it]) * MINUTE_MILLIS for it in ("since", "until")]
    as_object(heading, ["cluster", "topic", "since_ms", "until_ms"])
    return [as_millis(heading[it]) for it in ("since_ms", "until_ms")]


def _reach(block: Json) -> tuple[int, ...]:
    """All that never falls from a block to its child."""
    end_slot, time = block["first_slot"] + block["slot_count"], block_time(block)
    return block["number"], end_slot, time.millis, time.is_exact, beat_of(block)
