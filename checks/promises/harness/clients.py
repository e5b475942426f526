"""Clients of validators, and readers. They note what they send and get back, and judge nothing.

Those that take `dice` run in threads, by `World.go`. A request with a `lane` is timed against
others, and one without must simply get its outcome.
"""

import json
import queue
import threading
import time
from base64 import b64decode
from contextlib import closing, suppress
from functools import partial
from heapq import merge
from itertools import count
from operator import itemgetter
from zlib import crc32

from promises import envelopes, messages
from promises.harness.clocks import from_text
from promises.harness.record import Log, block, body, row, shown, shown_sealed, summary
from promises.harness.world import PORT
from promises.messages import READ, SUBMIT, submit_request, submit_response
from promises.sealing import is_sealed, without_view_keys
from promises.wire import Stream, call, get

OUTCOMES = {200: "saved", 400: "invalid", 404: "absent", 410: "cancelled", 422: "conflict"}
OUTCOMES |= {429: "refused", 503: "refused"}
POURED_BYTES = 200_000


def turns(world, pause):
    """Counts until the clients are told to stop."""
    for number in count():
        yield number
        if world.stopping.wait(pause):
            return


def position(answer: dict) -> dict:
    return {"slot": answer.get("slot"), "index": answer.get("index")}


def sample_receipt(world, name: str, answer: dict, account=None):
    """Receipts are large, so only those of one name in eight are kept."""
    if "receipt" in answer and crc32(name.encode()) % 8 == 0:
        world.note("receipt", receipt=answer["receipt"], account=account, **position(answer))


def submit(world, node, name, size, compact=False, timeout=20) -> dict:
    """The answer, which is empty unless the transaction was saved."""
    sent, path = world.now(), "/v1/transactions" + "?receipt=compact" * compact
    status, text = call(PORT + node, path, body(name, size), world.auth(node), timeout)
    answer = json.loads(text) if status == 200 else {}
    if size < 1000:
        sample_receipt(world, name, answer)
    facts = {"outcome": OUTCOMES.get(status), **position(answer)}
    world.note("submit", node=node, name=name, size=size, sent=sent, **facts)
    return answer


def insist(world, node, name, size, lane=None, patience=120, **options) -> dict:
    """Sends the same bytes to the same validator until they are saved, or it loses its seat."""
    sent, retries = world.now(), 0
    while not (answer := submit(world, node, name, size, **options)):
        if world.is_over() or world.now() >= sent + patience or node in world.leavers:
            break
        retries += 1
        time.sleep(0.2)
    promises = "" if lane or node in world.leavers else "G5 C5"
    facts = {"promises": promises, "done": bool(answer), "retries": retries}
    world.note("insisted", name=name, lane=lane, sent=sent, **facts)
    return answer


def submitter(world, dice, node, prefix, size=200, pause=0.2, lane=None):
    """Now and then it repeats what is saved, or sends something only once."""
    for number in turns(world, pause):
        name = f"{prefix}{node}-{number}"
        is_compact = not lane and not world.mirrors and dice.random() < 0.2
        if insist(world, node, name, size, lane, 600, compact=is_compact) and dice.random() < 0.2:
            submit(world, node, name, size)
        elif not lane and dice.random() < 0.2:
            submit(world, node, f"once-{name}", size)


def pour(world, node, prefix, megabytes) -> dict[str, int]:
    """Saves so much, four transactions at a time. Returns each one's slot by its name."""
    slots = {}

    def share(world, _, first):
        for number in range(first, megabytes * 10**6 // POURED_BYTES, 4):
            name = f"{prefix}-{number}"
            slots[name] = insist(world, node, name, POURED_BYTES, patience=30)["slot"]

    for thread in [world.go(share, first) for first in range(4)]:
        thread.join()
    return slots


def streamer(world, dice, node, prefix, each=4, size=2000, pause=0.1, token=None):
    """A gRPC stream that never retries, and pays no heed to its window."""

    def listen(stream):
        while (message := stream.answers.get()) is not None:
            for news in submit_response(message):
                world.note("news", prefix=prefix, **news)

    stream = None
    for turn in turns(world, pause):
        with suppress(OSError):
            if not stream or not stream.is_open:
                stream = Stream(PORT + node, SUBMIT, world.token_at(node, token))
                threading.Thread(target=listen, args=[stream], daemon=True).start()
            first = turn * each
            world.note("streamed", node=node, prefix=prefix, first=first, count=each, size=size)
            group = [body(f"{prefix}-{first + at}", size) for at in range(each)]
            stream.send(submit_request(first, group))
    time.sleep(2)
    if stream:
        stream.close()


def checksums(entries) -> list:
    """Of entries in JSON, with their payers, keys, topics and deadlines."""

    def checksum(it):
        key, topics = (it.get("key") or "").encode(), map(str.encode, it.get("topics") or ())
        if "data" not in it:
            return shown_sealed(it["payer"], topics)
        deadline = from_text(it.get("not_after"))
        return shown(crc32(b64decode(it["data"])), it.get("payer"), key, topics, deadline)

    return summary((it["slot"], it["index"], checksum(it)) for it in entries)


def note_times(world, source: int | str, entries: list[dict]):
    """Notes what entries in JSON say of their slots: the time, and the account of a payment."""
    if pairs := {(it["slot"], it.get("time")) for it in entries}:
        times = [(slot, from_text(text)) for slot, text in pairs]
        accounts = {(it["slot"], it.get("account")) for it in entries if it.get("payer")}
        world.note("times", source=source, times=times, accounts=list(accounts))


def note_read(world, view, source, start, slots, topic, current_at=None, end=None, retrieved=None):
    """`current_at` is when a current read was sent. With no `end`, the read ends with `slots`."""
    facts = {"start": start, "next": end, "retrieved": retrieved, "slots": slots, "topic": topic}
    facts |= {"current": current_at is not None, "sent": current_at or 0}
    world.note("page", view=view, source=source, **facts)


def read(
    world, source, start, limit=200, timeout=15, topic=None, current=False, unsigned=False
) -> dict | None:
    """One page, from a validator by its number or from a gateway by its name."""
    is_gateway = source in world.ports
    port, view = (world.ports[source], "gateway") if is_gateway else (PORT + source, "validator")
    path = f"/v1/log?from={start}&limit={limit}"
    path += f"&topic={topic}" * bool(topic) + "&current=true" * current
    if is_gateway and unsigned:
        path, view = f"{path}&unsigned=true", "gateway, unsigned"
    current_at = world.now() if current else None
    if page := get(port, path, headers={} if is_gateway else world.auth(source), timeout=timeout):
        listed = merge(page["entries"], page.get("unreadable", []), key=itemgetter("slot", "index"))
        slots, ends = checksums(listed), (page["next"], page["retrieved"])
        note_read(world, view, source, start, slots, topic, current_at, *ends)
        note_times(world, source, page["entries"])
    return page


def account_in(header: dict) -> int | None:
    return header.get("part", {}).get("payer", {}).get("account")


def read_batches(world, node, start, limit, log: Log | None = None) -> dict | None:
    """One page of the log as it is, with its headers and marks, which it adds to `log`."""
    path = f"/v1/log?from={start}&limit={limit}&proofs=true"
    if not (page := get(PORT + node, path, headers=world.auth(node), timeout=15)):
        return None
    rows, headers, marks, blocks, unclean = [], {}, {}, {}, set()
    for slot, it in enumerate(page.get("proofs", []), start):
        headers[slot] = it["header"]
        for link in it.get("chain", {}).get("links", []):
            first = link["block"]["first_slot"]
            marks |= {first + int(at): mark for at, mark in link.get("marks", {}).items()}
            if link["block"]["slot_count"]:
                blocks[first] = block(link["block"])
        if "batch" not in it["body"]:
            unclean.add(slot)
            continue
        found = envelopes.transactions(b64decode(it["body"]["batch"]), it["header"]["count"])
        account = account_in(it["header"])
        rows += [row(slot, at, raw, world.opener.open(account, raw)[0]) for at, raw in found]
    # A liar's batch that is mended or invalid is taken as this validator reads it.
    while unclean:
        if not (plain := read(world, node, first := min(unclean), 1000)) or plain["next"] <= first:
            return None
        entries = [it for it in plain["entries"] if it["slot"] in unclean]
        rows += [row(it["slot"], it["index"], b64decode(it["data"])) for it in entries]
        unclean = {it for it in unclean if it >= plain["next"]}
    rows.sort()
    slots = summary((it.slot, it.index, it.whole) for it in rows)
    note_read(world, "batches", node, start, slots, None, None, page["next"], page["retrieved"])
    if log is not None:
        log.rows.extend(rows)
        log.headers.update(headers)
        log.marks.update(marks)
        log.blocks.update(blocks)
    return page


def reader(world, dice, sources, topics=(None,)):
    """Follows the log, and now and then makes a current read or reads somewhere old."""
    cursors = dict.fromkeys(topics, 0)
    for _ in turns(world, 0.25):
        source, topic, choice = dice.choice(sources), dice.choice(topics), dice.random()
        options = {"topic": topic, "unsigned": dice.random() < 0.5}
        if choice < 0.1:
            read(world, source, dice.randrange(cursors[topic] + 1), 20, **options)
        elif choice < 0.2 and source not in world.ports:
            read_batches(world, source, dice.randrange(cursors[topic] + 1), 20)
        elif page := read(world, source, cursors[topic], 1000, current=choice > 0.6, **options):
            cursors[topic] = page["next"]


def read_by_command(world, start: int, topic: str | None, timeout=15) -> bool:
    """A current read by the Rust library, through `tidelog read`."""
    sent, words = world.now(), ["read", "--cluster", world.cluster, "--json", "--current"]
    done = world.command(
        *words, "--from", start, *["--topic", topic] * bool(topic), timeout=timeout
    )
    if done.returncode == 0:
        entries = [*map(json.loads, done.stdout.splitlines())]
        note_read(world, "library", "read", start, checksums(entries), topic, current_at=sent)
        note_times(world, "`read`", entries)
    return done.returncode == 0


def commands_reader(world, dice):
    for turn in turns(world, 1.5):
        back, topic = dice.randrange(400), dice.choice(["a", "b", None])
        if status := world.status(world.nodes[turn % 4]):
            read_by_command(world, max(0, status["ordered"] - back), topic)


def follower(world, dice, gateways, topic):
    """A payee on a gRPC stream, which resumes at any gateway every few seconds, and catches up."""
    start, end = 0, None
    while not world.is_over() and (end is None or start < end):
        if end is None and world.stopping.is_set():
            end = max(world.status(node).get("ordered", 0) for node in world.honest)
        gateway, leave = dice.choice(gateways), world.now() + dice.uniform(0, 5)
        time.sleep(0.1)
        with suppress(OSError, queue.Empty), closing(Stream(world.ports[gateway], READ)) as stream:
            stream.send(messages.follow_request(start, topic))
            stream.end()
            while world.now() < leave and (message := stream.answers.get(timeout=10)) is not None:
                entries, following = messages.page(message)
                note_read(
                    world, "gateway", gateway, start, checksums(entries), topic, end=following
                )
                note_times(world, gateway, entries)
                start = following
    done = end is not None and start >= end
    world.note("insisted", promises="P4", name=f"a payee of {topic}", lane=None, sent=0, done=done)


def read_all(world, node, end, log: Log | None = None, patience=30) -> int:
    """Reads from 0 to `end`, or until nothing comes for `patience` seconds. Says how far it got."""
    start, moved, careful = 0, world.now(), 0
    read_page = read if log is None else partial(read_batches, log=log)
    while start < end and world.now() < moved + patience:
        # After a failure it goes slot by slot for a while, to find the first that cannot be had.
        page = read_page(world, node, start, 1 if start < careful else 100_000)
        careful = careful if page else start + 50
        if not page or page["next"] <= start:
            time.sleep(0.2)
            continue
        start, moved = page["next"], world.now()
    return start


def read_rows(world, node, end) -> list:
    """The premise is that `node` serves all up to `end`."""
    log = Log([], {}, {}, {})
    assert read_all(world, node, end, log) >= end
    return log.rows


def finish(world) -> Log:
    """Ends the load, and reads the whole log from every honest node that serves it."""
    world.join()
    world.kill(*[name for name in world.ports if name in world.processes])
    world.settle("the end")
    # A lane is ordered in its own order, so after these all that was accepted is in the log.
    last = [insist(world, node, f"last-{node}", 20, patience=30) for node in world.honest]
    end = 1 + max(it.get("slot", 0) for it in last)
    servers = [node for node in world.honest if not world.status(node).get("vote_only")]
    servers += [it for it in world.mirrors if not world.status(it).get("first_slot")]
    longest, reached = Log([], {}, {}, {}), 0
    for node in servers:
        log = Log([], {}, {}, {}) if reached < end else None
        got = read_all(world, node, end, log)
        world.note("served", node=node, got=got, end=end)
        if log is not None and got > reached:
            longest, reached = log, got
    world.recorder.keep_log(longest)
    world.note("final", next=reached, is_whole=reached >= end)
    for kind in (False, False), (True, False), (True, True):
        rows = [it for it in longest.rows if (it.key is not None, bool(it.not_after)) == kind]
        for saved in world.random.sample(rows, min(5, len(rows))):
            try_receipt(world, world.random.choice(servers), saved.slot, saved.index)
    return longest


def verify(world, receipt: dict) -> dict | None:
    """What `tidelog verify` says of it, if it passes."""
    words = "verify", "--cluster", world.cluster, "--json", "--sealed", "-"
    done = world.command(*words, input=json.dumps(receipt), env=without_view_keys())
    return json.loads(done.stdout) if done.returncode == 0 else None


def try_receipt(world, node, slot, index) -> dict | None:
    """Returns it if it verifies. The judge knows whether that position must have one, or none."""
    receipt = get(PORT + node, f"/v1/receipts/{slot}/{index}", headers=world.auth(node))
    said = receipt and verify(world, receipt)
    # A node has no view key, and so gives no disclosure.
    if said and is_sealed(raw := b64decode(receipt["transaction"])):
        world.expect("G18", "`verify` shows a key without a disclosure", said.get("key"), None)
        receipt["disclosure"] = world.opener.open(said["account"], raw)[1]
        said = verify(world, receipt)
    where = {"slot": slot, "index": index}
    facts = {key: (said or {}).get(key) for key in ("payer", "reason")}
    world.note("verified", passes=bool(said), **facts, **where)
    if said:
        note_times(world, "`verify`", [said | where])
        account = int(said["payer"].removeprefix("payer-")) if "payer" in said else None
        world.note("receipt", receipt=receipt, account=account, **where)
        moved = verify(world, receipt | {"index": index + 1})
        world.expect("N18", "`verify` passes a receipt with another index", bool(moved), False)
    return receipt if said else None
