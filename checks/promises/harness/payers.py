"""Clients that pay at gateways. A payment's name stands for its key and its data together.

An attempt is `under` the promise that a second envelope for its key would break.
"""

import json
import threading
import time
from base64 import b64decode
from collections import deque
from contextlib import suppress
from urllib.parse import quote
from zlib import crc32

from promises.harness.clients import OUTCOMES, position, sample_receipt, turns
from promises.harness.record import body
from promises.harness.world import NODES, PORT, bearer
from promises.messages import PAY, outcomes, payment
from promises.wire import Stream, call

DATA_BYTES, BULK_DATA_BYTES = 100, 250


def note_payment(world, gateway, name, sent, under, outcome, size=DATA_BYTES, **facts):
    facts = {"slot": None, "index": None, "size": size, "outcome": outcome} | facts
    world.note("pay", gateway=gateway, name=name, sent=sent, under=under, **facts)


def post(world, gateway, key, data, topic="a", token=None, timeout=20) -> tuple[int, bytes]:
    """Pays, and notes nothing."""
    if key.startswith('"'):
        # A key that begins with a quote travels inside a string of RFC 9651.
        key = '"' + key.replace("\\", "\\\\").replace('"', '\\"') + '"'
    headers = {"Idempotency-Key": key.encode(), **bearer(token)}
    return call(world.ports[gateway], f"/v1/transactions?topic={topic}", data, headers, timeout)


def pay(world, gateway, name, key=None, size=DATA_BYTES, under="P1", **options):
    """Returns the outcome, and the answer if that is "saved"."""
    sent = world.now()
    status, text = post(world, gateway, key or name, body(name, size), **options)
    answer, outcome = json.loads(text) if status == 200 else {}, OUTCOMES.get(status)
    sample_receipt(world, name, answer)
    facts = {"answer": crc32(text) if answer else None, **position(answer)}
    note_payment(world, gateway, name, sent, under, outcome, size, **facts)
    return outcome, answer


def pay_by_grpc(world, gateway, name, key, under):
    sent, stream = world.now(), Stream(world.ports[gateway], PAY)
    stream.send(payment(key.encode(), body(name, DATA_BYTES), b"a"))
    message = stream.answers.get(timeout=30)
    stream.close()
    outcome, slot, index = outcomes(message)[0] if message else [None] * 3
    note_payment(world, gateway, name, sent, under, outcome, slot=slot, index=index)
    return outcome


def ask(world, gateway, name, key=None, under="P1"):
    sent, path = world.now(), "/v1/transactions/" + quote(key or name, safe="")
    status, text = call(world.ports[gateway], path, timeout=10)
    answer = json.loads(text) if status == 200 else {}
    outcome = answer.get("state", OUTCOMES.get(status))
    facts = {"under": under, "outcome": outcome, **position(answer)}
    world.note("asked", gateway=gateway, name=name, sent=sent, **facts)
    return outcome


def pay_up(world, gateway, name, lane=None, patience=60, may_fail=False, **options):
    """Retries with the same key until there is an outcome."""
    sent = world.now()
    while True:
        outcome, answer = pay(world, gateway, name, **options)
        if outcome not in (None, "refused") or world.is_over() or world.now() >= sent + patience:
            break
        time.sleep(0.2)
    promises, done = "" if may_fail or lane else "P2", outcome in ("saved", "expired")
    world.note("insisted", promises=promises, name=name, lane=lane, sent=sent, done=done)
    return outcome, answer


def payer(world, dice, gateway, prefix, replays_at=NODES):
    """Pays, asks again about old keys, tries other data, and replays envelopes at validators."""
    for number in turns(world, 0.1):
        name, topic = f"{prefix}-{number}", "ab"[number % 2]
        _, answer = pay_up(world, gateway, name, patience=600, topic=topic)
        old, choice = dice.randrange(number + 1), dice.random()
        if choice < 0.2:
            pay(world, gateway, f"{prefix}-{old}", topic="ab"[old % 2])
        elif choice < 0.3:
            ask(world, gateway, f"{prefix}-{old}")
        elif choice < 0.35 and answer:
            outcome = OUTCOMES.get(post(world, gateway, name, b"other data", topic)[0])
            world.expect("N25", "a paid key with other data", outcome, "conflict", "refused", None)
        elif choice < 0.45 and answer:
            envelope = b64decode(answer["receipt"]["transaction"])
            call(PORT + dice.choice(replays_at), "/v1/transactions", envelope, timeout=1)


def quitter(world, dice, gateway, prefix):
    """Hangs up at once, and from then on only asks."""
    for number in turns(world, 0.2):
        name, sent = f"{prefix}-{number}", world.now()
        pay(world, gateway, name, timeout=0.02)
        is_open = None, "refused", "pending"
        while (outcome := ask(world, gateway, name)) in is_open and not world.is_over():
            time.sleep(0.1)
        done = outcome in ("saved", "expired", "absent")
        world.note("insisted", promises="P2", name=name, lane=None, sent=sent, done=done)


def bulk(world, dice, gateway, prefix, rate, most=400_000, each=250, abandon=None):
    """Streams `rate` payments a second, `each` to a request, with at most `most` unanswered.

    After a break it sends those again. It gives up on them once the event `abandon` is set.
    """
    # Requests are known by the number of their first payment.
    waiting, start, first = deque(), world.now(), 0

    def is_done():
        is_abandoned = abandon and abandon.is_set()
        return is_abandoned or world.is_over() or world.stopping.is_set() and not waiting

    def send(stream, first):
        names = [f"{prefix}-{first + at}" for at in range(each)]
        stream.send(
            b"".join(payment(it.encode(), body(it, BULK_DATA_BYTES), b"bulk") for it in names)
        )

    def keep_sending(stream):
        nonlocal start, first
        while stream.is_open:
            # What could not be sent in time is not made up for beyond a second's worth.
            start = max(start, world.now() - 1 - first / rate)
            is_due = first <= (world.now() - start) * rate and len(waiting) * each < most
            if world.stopping.is_set() or not is_due:
                time.sleep(0.004)
                continue
            facts = {"first": first, "count": each, "size": BULK_DATA_BYTES}
            world.note("group", gateway=gateway, prefix=prefix, **facts)
            waiting.append(first)
            first += each
            send(stream, first - each)

    def listen(stream):
        while (message := stream.answers.get()) is not None:
            world.note(
                "answered", prefix=prefix, first=waiting.popleft(), outcomes=outcomes(message)
            )

    def close_when_done(stream):
        while stream.is_open and not is_done():
            time.sleep(0.1)
        stream.close()

    while not is_done():
        time.sleep(0.1)
        with suppress(OSError):
            stream, unanswered = Stream(world.ports[gateway], PAY), list(waiting)
            listener = threading.Thread(target=listen, args=[stream], daemon=True)
            listener.start()
            threading.Thread(target=close_when_done, args=[stream], daemon=True).start()
            with suppress(OSError):
                for it in unanswered:
                    send(stream, it)
                keep_sending(stream)
            stream.close()
            listener.join()
    if not abandon:
        name = f"{len(waiting) * each:,} payments"
        world.note("insisted", promises="P2", name=name, lane=None, sent=0, done=not waiting)
