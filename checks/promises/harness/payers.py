"""Applications of gateways. A payment's name stands for its data, and by default is its key too.

An attempt is `under` the promises that are at stake beside those of every payment.
"""

import json
import queue
import re
import threading
import time
from collections import deque
from contextlib import closing, suppress
from itertools import cycle
from urllib.parse import quote
from zlib import crc32

from promises.harness.clients import OUTCOMES, position, sample_receipt, turns
from promises.harness.clocks import as_text, present
from promises.harness.credentials import bearer
from promises.harness.record import body
from promises.messages import PAY, PAY_IN_ORDER, outcomes, payment
from promises.wire import Stream, call

DATA_BYTES, BULK_DATA_BYTES = 100, 250
# After so many seconds with no answer, a stream that has other gateways leaves its own.
LEAVES_AFTER = 5
FINAL = "saved", "cancelled", "conflict"
# How far off a deadline is when it is first sent, in milliseconds.
DEADLINES = [-5000, 0, 20, 60, 150, 400, 1000, 3000, 600_000]


def note_payment(world, gateway, name, sent, under, outcome, size=DATA_BYTES, key=None, **facts):
    facts = {"slot": None, "index": None, "size": size, "outcome": outcome} | facts
    # HTTP trims a header.
    facts |= {"key": (key or name).strip(" \t"), "under": under}
    world.note("pay", gateway=gateway, name=name, sent=sent, **facts)


def post(
    world, gateway, key, data, topic="a", token=None, timeout=20, not_after=None
) -> tuple[int, bytes]:
    """Pays, and notes nothing."""
    if key.startswith('"'):
        # A key that begins with a quote travels inside a string of RFC 9651.
        key = '"' + key.replace("\\", "\\\\").replace('"', '\\"') + '"'
    headers = {"Idempotency-Key": key.encode(), **bearer(token)}
    headers |= {"Tidelog-Not-After": as_text(not_after)} if not_after else {}
    return call(world.ports[gateway], f"/v1/transactions?topic={topic}", data, headers, timeout)


def pay(world, gateway, name, key=None, size=DATA_BYTES, under="", topic="a", **options):
    """Returns the outcome, and the answer if that is "saved"."""
    sent = world.now()
    status, text = post(world, gateway, key or name, body(name, size), topic, **options)
    answer, outcome = json.loads(text) if status == 200 else {}, OUTCOMES.get(status)
    sample_receipt(world, name, answer, world.accounts[gateway])
    facts = {"topic": topic, "status": status, "not_after": options.get("not_after")}
    facts |= _cancellation(world, gateway, json.loads(text)) if status == 410 else position(answer)
    if answer:
        unsigned = re.sub(rb'"acks":\[.*?\]', b"", text)
        facts |= {"answer": crc32(text), "but_for_acks": crc32(unsigned)}
    note_payment(world, gateway, name, sent, under, outcome, size, key, **facts)
    return outcome, answer


def _cancellation(world, gateway, answer: dict) -> dict:
    """The reason that an answer gives, and the position that its receipt names."""
    where = position(receipt := answer.get("receipt", {}))
    if receipt:
        sample_receipt(world, str(where), answer | where, world.accounts[gateway])
    return {"reason": answer.get("reason"), **where}


def pay_by_grpc(world, gateway, name, key, under):
    sent, stream = world.now(), Stream(world.ports[gateway], PAY)
    stream.send(payment(key.encode(), body(name, DATA_BYTES), b"a"))
    message = stream.answers.get(timeout=30)
    stream.close()
    outcome, slot, index = outcomes(message)[0] if message else [None] * 3
    note_payment(world, gateway, name, sent, under, outcome, key=key, slot=slot, index=index)
    return outcome


def cancel(world, gateway, key):
    world.note("cancel", gateway=gateway, key=key)
    return ask(world, gateway, key, "P10", "DELETE")


def ask(world, gateway, key, under="", method="GET"):
    sent, path = world.now(), "/v1/transactions/" + quote(key, safe="")
    status, text = call(world.ports[gateway], path, timeout=10, method=method)
    answer = json.loads(text) if status == 200 else {}
    outcome = answer.get("state", OUTCOMES.get(status))
    facts = {"under": under, "outcome": outcome, "method": method, "status": status}
    facts |= _cancellation(world, gateway, answer) if outcome == "cancelled" else position(answer)
    world.note("asked", gateway=gateway, key=key, name=None, sent=sent, **facts)
    return outcome


def pay_up(world, gateways, name, lane=None, patience=60, may_fail=False, **options):
    """Retries with the same key until there is an outcome, at one gateway or at several in turn."""
    sent = world.now()
    for gateway in cycle([gateways] if isinstance(gateways, str) else gateways):
        outcome, answer = pay(world, gateway, name, **options)
        if outcome not in (None, "refused") or world.is_over() or world.now() >= sent + patience:
            break
        time.sleep(0.2)
    promises = "" if may_fail or lane else "P2"
    world.note(
        "insisted", promises=promises, name=name, lane=lane, sent=sent, done=outcome in FINAL
    )
    return outcome, answer


def payer(world, dice, gateway, prefix):
    """Pays, asks again about old keys, and tries other data. Other accounts use the same keys."""

    def terms(number):
        name = f"{prefix}{world.accounts[gateway]}-{number}"
        return {"name": name, "key": f"{prefix}-{number}", "topic": "ab"[number % 2]}

    for number in turns(world, 0.1):
        _, answer = pay_up(world, gateway, patience=600, **terms(number))
        old, choice = dice.randrange(number + 1), dice.random()
        if choice < 0.2:
            pay(world, gateway, **terms(old))
        elif choice < 0.3:
            ask(world, gateway, terms(old)["key"])
        elif choice < 0.35 and answer:
            pay(world, gateway, **terms(number) | {"name": f"other-{prefix}-{number}"})


def roamer(world, dice, gateways, prefix):
    """Soon gives up on a gateway, and retries at another copy. It also asks them about old keys."""
    for number in turns(world, 0.05):
        order, name = dice.sample(gateways, len(gateways)), f"{prefix}-{number}"
        if dice.random() < 0.3:
            pay(world, order[-1], name, timeout=dice.choice([0.01, 0.3]))
        pay_up(world, order, name, patience=600, timeout=3)
        old = f"{prefix}-{max(0, number - dice.choice([0, 1, dice.randrange(number + 1)]))}"
        if dice.random() < 0.7:
            pay(world, dice.choice(gateways), old, timeout=1, under="N35")
        else:
            ask(world, dice.choice(gateways), old, under="N35")


def racer(world, dice, gateways, prefix):
    """Sends each key to all copies at once, and every other key with different data to each."""

    def send(world, _, gateway, name, key):
        pay(world, gateway, name, key, timeout=3, under="N35")

    for number in turns(world, 1):
        key = f"{prefix}-{number}"
        names = [f"{key}-{it}" if number % 2 else key for it in gateways]
        for it in [world.go(send, *pair, key) for pair in zip(gateways, names, strict=True)]:
            it.join()
        pay_up(world, gateways, dice.choice(names), patience=600, key=key, timeout=3)


def doubter(world, dice, gateways, prefix):
    """Asks a copy about a key before it is paid, and again the moment that another has paid it."""
    for number in turns(world, 0.3):
        order, name = dice.sample(gateways, len(gateways)), f"{prefix}-{number}"
        ask(world, order[-1], name)
        pay_up(world, order, name, patience=600, timeout=3)
        ask(world, order[-1], name)


def hurrier(world, dice, gateways, prefix):
    """Pays with deadlines. Now and then it hangs up, and retries elsewhere with another deadline."""
    for number in turns(world, 0.05):
        order, name = dice.sample(gateways, len(gateways)), f"{prefix}-{number}"
        terms = {"not_after": present() + dice.choice(DEADLINES), "under": "P9"}
        if dice.random() < 0.5:
            pay(world, order[-1], name, timeout=dice.choice([0.01, 0.3]), **terms)
            terms["not_after"] = dice.choice([terms["not_after"], present() + 1000])
        pay_up(world, order, name, patience=600, timeout=3, **terms)
        ask(world, dice.choice(gateways), name, under="P9")


def canceller(world, dice, gateways, prefix):
    """Cancels keys that are unknown, under way or saved, and then tries to pay them."""
    for number in turns(world, 0.2):
        order, name = dice.sample(gateways, len(gateways)), f"{prefix}-{number}"
        if timeout := dice.choice([0, 0.005, 0.02, 0.1, 3]):
            pay(world, order[0], name, timeout=timeout, under="P10")
        cancel(world, dice.choice(order), name)
        pay_up(world, order, name, patience=600, timeout=3, under="P10")


def lister(world, dice, gateways, prefix):
    """Pays two versions of a list at once, under the same keys. One of them lacks an entry."""
    for number in turns(world, 0.5):
        keys = [f"{prefix}-{number}-place-{it}" for it in range(8)]
        names = [f"{prefix}-{number}-entry-{it}" for it in range(8)]
        at = dice.randrange(6)
        versions = [names, names[:at] + names[at + 1 :]]
        world.note("list", account=world.accounts[gateways[0]], keys=keys, versions=versions)
        # The second round meets what the first has paid, or has left pending.
        for _ in range(2):
            senders = [world.go(_pay_in_order, dice.choice(gateways), keys, it) for it in versions]
            for it in senders:
                it.join()


def _pay_in_order(world, dice, gateway, keys, names):
    sent, told, each = world.now(), [], dice.choice([1, 3, len(names)])
    payments = [payment(key.encode(), body(it, DATA_BYTES), b"a") for key, it in zip(keys, names)]
    port = world.ports[gateway]
    with suppress(OSError, queue.Empty), closing(Stream(port, PAY_IN_ORDER)) as stream:
        for first in range(0, len(payments), each):
            stream.send(b"".join(payments[first : first + each]))
            time.sleep(dice.choice([0, 0, 0.05]))
        stream.end()
        while (message := stream.answers.get(timeout=3)) is not None:
            told += outcomes(message)
    told += [(None, None, None)] * (len(names) - len(told))
    for key, name, (outcome, slot, index) in zip(keys, names, told):
        note_payment(world, gateway, name, sent, "", outcome, key=key, slot=slot, index=index)


def quitter(world, dice, gateway, prefix):
    """Hangs up at once, and from then on only asks."""
    for number in turns(world, 0.2):
        name, sent = f"{prefix}-{number}", world.now()
        pay(world, gateway, name, timeout=0.02)
        is_open = None, "refused", "pending"
        while (outcome := ask(world, gateway, name)) in is_open and not world.is_over():
            time.sleep(0.1)
        done = outcome in ("saved", "cancelled", "absent")
        world.note("insisted", promises="P2", name=name, lane=None, sent=sent, done=done)


def bulk(world, dice, gateways, prefix, rate, most=400_000, each=250, abandon=None, token=None):
    """Streams `rate` payments a second, `each` to a request, with at most `most` unanswered.

    After a break or a refusal it sends those again. Given several gateways, it then picks any, and
    also leaves one that is silent. It gives up once the event `abandon` is set.
    """
    gateways = [gateways] if isinstance(gateways, str) else gateways
    # Requests are known by the number of their first payment.
    waiting, start, first, heard_at = deque(), world.now(), 0, 0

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
            world.note("group", gateway=gateways[0], prefix=prefix, **facts)
            waiting.append(first)
            first += each
            send(stream, first - each)

    def listen(stream, gateway, opened):
        nonlocal heard_at
        while (message := stream.answers.get()) is not None:
            facts = {"first": waiting[0], "outcomes": (told := outcomes(message)), "sent": opened}
            world.note("answered", gateway=gateway, prefix=prefix, **facts)
            if any(state == "refused" for state, *_ in told):
                return stream.close()
            heard_at = world.now()
            waiting.popleft()

    def close_when_done(stream):
        while stream.is_open and not is_done():
            if len(gateways) > 1 and world.now() > heard_at + LEAVES_AFTER:
                break
            time.sleep(0.1)
        stream.close()

    while not is_done():
        time.sleep(0.1)
        with suppress(OSError):
            gateway, heard_at = dice.choice(gateways), world.now()
            stream, unanswered = Stream(world.ports[gateway], PAY, token), list(waiting)
            listener = threading.Thread(
                target=listen, args=[stream, gateway, heard_at], daemon=True
            )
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
