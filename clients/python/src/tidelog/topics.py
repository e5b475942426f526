"""Verifying that a page has all payments of a topic (rules E5 to E7)."""

from collections.abc import Iterable

from .cluster import Cluster
from .envelopes import Envelope
from .hashing import digest, join, tree_root, whole_branch
from .kinds import kind_in
from .proofs import LEAF_OPTIONS, Entry, Held, acked_checkpoint, slot_leaf
from .times import leaf_time
from .untrusted import Json, as_base64, as_digest, as_list, as_number, as_object, as_path, require

NO_TOPICS = digest(b"tidelog/topics/", 0, tree_root([]))


def topic_page(cluster: Cluster, first: int, topic: bytes, page: Json) -> list[Held]:
    """For each slot of a page that begins at `first`, all that it lists under `topic`."""
    as_object(page, ["slots", "path", "checkpoint", "acks"])
    leaves, found = {}, []
    for slot, given in enumerate(as_list(page["slots"]), first):
        contents, entries = None, list[Entry]()
        if (
            fields := as_object(given, ["header", "contents"], LEAF_OPTIONS)["contents"]
        ) is not None:
            as_object(fields, ["count", "root", "topic"])
            topics, entries = topics_root(slot, topic, fields["topic"])
            contents = as_number(fields["count"]), as_digest(fields["root"]), topics
        kind, time = kind_in(given), leaf_time(given)
        leaves[slot] = slot_leaf(slot, kind, as_digest(given["header"]), contents, time)
        found.append(Held(kind, entries, time))
    slots, root = acked_checkpoint(cluster, page, [it.time for it in found])
    holds = whole_branch(leaves, slots, as_path(page["path"])).root == root
    require(holds, f"the checkpoint has something else for that topic from slot {first} on")
    return found


def index_root(held: Held) -> bytes:
    """The topics root of a signed batch that counts, given all that its slot holds."""
    lists: dict[bytes, list[Entry]] = {}
    for entry in held.entries:
        if (envelope := Envelope.in_slot(held.time, entry.data)) and not envelope.is_cancellation:
            for topic in envelope.topics or [b""]:
                lists.setdefault(topic, []).append(entry)
    leaves = [_list_hash(lists[topic]) + topic for topic in sorted(lists)]
    return digest(b"tidelog/topics/", len(leaves), tree_root(leaves))


def _list_hash(entries: Iterable[Entry]) -> bytes:
    return digest(b"tidelog/list/", *(join(it.index, digest(b"\x00", it.data)) for it in entries))


def topics_root(slot: int, topic: bytes, proof: Json) -> tuple[bytes, list[Entry]]:
    """The root of an index that lists just the payments of `proof` under `topic`, and those."""
    as_object(proof, ["payments", "neighbours", "size", "first", "path"])
    size, first = as_number(proof["size"], 32), as_number(proof["first"], 32)
    path = as_path(proof["path"])
    listed = [as_object(it, ["index", "transaction"]) for it in as_list(proof["payments"])]
    entries = [Entry(slot, as_number(it["index"]), as_base64(it["transaction"])) for it in listed]
    others = [as_object(it, ["topic", "list"]) for it in as_list(proof["neighbours"])]
    neighbours = [(as_digest(it["list"]), as_base64(it["topic"])) for it in others]

    if entries:
        require(not neighbours, "a topic with payments has neighbours too")
        leaves = [(_list_hash(entries), topic)]
    elif leaves := neighbours:
        match [name for _, name in neighbours]:
            case [below, above]:
                absent = below < topic < above
            case [only]:
                absent = (topic < only and first == 0) or (only < topic and first == size - 1)
            case _:
                absent = False
        require(absent, "the neighbours leave room for the topic")
    else:
        return NO_TOPICS, []
    branch = whole_branch({at: join(*it) for at, it in enumerate(leaves, first)}, size, path)
    return digest(b"tidelog/topics/", size, branch.root), entries
