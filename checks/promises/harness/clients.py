"""Clients of validators, and readers. They note what they send and get back, and judge nothing.

Those that take `dice` run in threads, by `World.go`. A request with a `lane` is timed against
others, and one without must simply get its outcome.
"""

import json
import threading
import time
from base64 import b64decode
from contextlib import suppress
from itertools import count
from zlib import crc32

from promises.harness.record import body, row, summary
from promises.harness.world import NODES, PORT
from promises.messages import SUBMIT, submit_request, submit_response
from promises.wire import Stream, call, get

OUTCOMES = {200: "saved", 400: "invalid", 404: "absent", 410: "expired", 422: "conflict"}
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


def sample_receipt(world, name: str, answer: dict):
    """Receipts are large, so only those of one name in eight are kept."""
    if "receipt" in answer and crc32(name.encode()) % 8 == 0:
        world.note("receipt", receipt=answer["receipt"], **position(answer))


def submit(world, node, name, size, compact=False, timeout=20) -> dict:
    """The answer, which is empty unless the transaction was saved."""
    sent, path = world.now(), "/v1/transactions" + "?receipt=compact" * compact
    status, text = call(PORT + node, path, body(name, size), world.auth, timeout)
    answer = json.loads(text) if status == 200 else {}
    if size < 1000:
        sample_receipt(world, name, answer)
    facts = {"outcome": OUTCOMES.get(status), **position(answer)}
    world.note("submit", node=node, name=name, size=size, sent=sent, **facts)
    return answer


def insist(world, node, name, size, lane=None, patience=120, **options) -> dict:
    """Sends the same bytes to the same validator until they are saved."""
    sent, retries = world.now(), 0
    while not (answer := submit(world, node, name, size, **options)):
        if world.is_over() or world.now() >= sent + patience:
            break
        retries += 1
        time.sleep(0.2)
    facts = {"promises": "" if lane else "G5 C5", "done": bool(answer), "retries": retries}
    world.note("insisted", name=name, lane=lane, sent=sent, **facts)
    return answer


def submitter(world, dice, node, prefix, size=200, pause=0.2, lane=None):
    """Now and then it repeats what is saved, or sends something only once."""
    for number in turns(world, pause):
        name = f"{prefix}{node}-{number}"
        is_compact = not lane and dice.random() < 0.2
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
                stream = Stream(PORT + node, SUBMIT, token)
                threading.Thread(target=listen, args=[stream], daemon=True).start()
            first = turn * each
            world.note("streamed", node=node, prefix=prefix, first=first, count=each, size=size)
            group = [body(f"{prefix}-{first + at}", size) for at in range(each)]
            stream.send(submit_request(first, group))
    time.sleep(2)
    if stream:
        stream.close()


def checksums(entries) -> list:
    return summary((it["slot"], it["index"], crc32(b64decode(it["data"]))) for it in entries)


def note_read(world, view, source, start, slots, topic, current_at=None, end=None, retrieved=None):
    """`current_at` is when a current read was sent. With no `end`, the read ends with `slots`."""
    facts = {"start": start, "next": end, "retrieved": retrieved, "slots": slots, "topic": topic}
    facts |= {"current": current_at is not None, "sent": current_at or 0}
    world.note("page", view=view, source=source, **facts)


def read(world, source, start, limit=200, timeout=15, topic=None, current=False) -> dict | None:
    """One page, from a validator by its number or from a gateway by its name."""
    is_gateway = source in world.ports
    port, view = (world.ports[source], "gateway") if is_gateway else (PORT + source, "validator")
    path = f"/v1/log?from={start}&limit={limit}"
    path += f"&topic={topic}" * bool(topic) + "&current=true" * current
    current_at = world.now() if current else None
    if page := get(port, path, headers=world.auth, timeout=timeout):
        slots, ends = checksums(page["entries"]), (page["next"], page["retrieved"])
        note_read(world, view, source, start, slots, topic, current_at, *ends)
    return page


def reader(world, dice, sources, topics=(None,)):
    """Follows the log, and now and then makes a current read or reads somewhere old."""
    cursors = dict.fromkeys(topics, 0)
    for _ in turns(world, 0.25):
        source, topic, choice = dice.choice(sources), dice.choice(topics), dice.random()
        if choice < 0.1:
            read(world, source, dice.randrange(cursors[topic] + 1), 20, topic=topic)
        elif page := read(world, source, cursors[topic], 1000, topic=topic, current=choice > 0.6):
            cursors[topic] = page["next"]


def read_all(world, node, end, rows=None, patience=30) -> int:
    """Reads from 0 to `end`, or until nothing comes for `patience` seconds. Says how far it got."""
    start, moved, careful = 0, world.now(), 0
    while start < end and world.now() < moved + patience:
        # After a failure it goes slot by slot for a while, to find the first that cannot be had.
        page = read(world, node, start, 1 if start < careful else 100_000)
        careful = careful if page else start + 50
        if not page or page["next"] <= start:
            time.sleep(0.2)
            continue
        start, moved = page["next"], world.now()
        if rows is not None:
            rows += [row(it["slot"], it["index"], b64decode(it["data"])) for it in page["entries"]]
    return start


def finish(world):
    """Ends the load, and reads the whole log from every validator that serves it."""
    world.join()
    world.kill(*[name for name in world.ports if name in world.processes])
    world.settle("the end")
    # A lane is ordered in its own order, so after these all that was accepted is in the log.
    last = [insist(world, node, f"last-{node}", 20, patience=30) for node in NODES]
    end = 1 + max(it.get("slot", 0) for it in last)
    servers = [node for node in NODES if not world.status(node).get("vote_only")]
    longest, reached = [], 0
    for node in servers:
        rows = [] if reached < end else None
        got = read_all(world, node, end, rows)
        world.note("served", node=node, got=got, end=end)
        if rows is not None and got > reached:
            longest, reached = rows, got
    world.recorder.keep_log(longest)
    world.note("final", next=reached, is_whole=reached >= end)
    for saved in world.random.sample(longest, min(5, len(longest))):
        _try_receipt(world, world.random.choice(servers), saved)


def _try_receipt(world, node, saved):
    def verifies(receipt):
        done = world.command("verify", "--cluster", world.cluster, "-", input=json.dumps(receipt))
        return done.returncode == 0

    receipt = get(PORT + node, f"/v1/receipts/{saved.slot}/{saved.index}", headers=world.auth)
    what = f"the receipt of {saved.slot}.{saved.index}"
    if world.expect("N18", f"validator {node} gives {what}", bool(receipt), True):
        should_pass = saved.key is None or 0 <= saved.expiry - saved.slot < saved.lifetime
        world.expect("N18", f"`verify` passes {what}", verifies(receipt), should_pass)
        moved = receipt | {"index": saved.index + 1}
        world.expect("N18", "`verify` passes it with another index", verifies(moved), False)
