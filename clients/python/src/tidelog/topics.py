"""Verifying that a page has all payments of a topic (rules E5 to E7)."""

from .cluster import Cluster
from .hashing import digest, join, tree_root, whole_branch
from .kinds import kind_in
from .proofs import Entry, Held, acked_checkpoint, slot_leaf
from .untrusted import Json, as_base64, as_digest, as_list, as_number, as_object, as_path, require


def topic_page(cluster: Cluster, first: int, topic: bytes, page: Json) -> list[Held]:
    """For each slot of a page that begins at `first`, all that it lists under `topic`."""
    as_object(page, ["slots", "path", "checkpoint", "acks"])
    leaves, found = {}, []
    for slot, given in enumerate(as_list(page["slots"]), first):
        contents, entries = None, list[Entry]()
        if (fields := as_object(given, ["header", "contents"], ["kind"])["contents"]) is not None:
            as_object(fields, ["count", "root", "topic"])
            topics, entries = _topics_root(slot, topic, fields["topic"])
            contents = as_number(fields["count"]), as_digest(fields["root"]), topics
        kind = kind_in(given)
        leaves[slot] = slot_leaf(slot, kind, as_digest(given["header"]), contents)
        found.append(Held(kind, entries))
    slots, root = acked_checkpoint(cluster, page)
    holds = whole_branch(leaves, slots, as_path(page["path"])).root == root
    require(holds, f"the checkpoint has something else for that topic from slot {first} on")
    return found


def _topics_root(slot: int, topic: bytes, proof: Json) -> tuple[bytes, list[Entry]]:
    as_object(proof, ["payments", "neighbours", "size", "first", "path"])
    size, first = as_number(proof["size"]), as_number(proof["first"])
    listed = [as_object(it, ["index", "transaction"]) for it in as_list(proof["payments"])]
    entries = [Entry(slot, as_number(it["index"]), as_base64(it["transaction"])) for it in listed]
    others = [as_object(it, ["topic", "list"]) for it in as_list(proof["neighbours"])]
    neighbours = [(as_digest(it["list"]), as_base64(it["topic"])) for it in others]

    if entries:
        require(not neighbours, "a topic with payments has neighbours too")
        hashed = (join(it.index, digest(b"\x00", it.data)) for it in entries)
        leaves = [(digest(b"tidelog/list/", *hashed), topic)]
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
        return digest(b"tidelog/topics/", 0, tree_root([])), []
    branch = whole_branch(
        {at: join(*it) for at, it in enumerate(leaves, first)}, size, as_path(proof["path"])
    )
    return digest(b"tidelog/topics/", size, branch.root), entries
