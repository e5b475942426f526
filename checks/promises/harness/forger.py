"""A member who reads the log, and sends to validators whatever may pass for another's payment."""

from base64 import b64decode
from zlib import crc32

from promises.envelopes import Envelope
from promises.harness import clients
from promises.harness.clocks import from_text
from promises.harness.record import body
from promises.harness.world import PORT
from promises.wire import call, get


def forger(world, dice, nodes):
    """Validators may refuse it all. Whatever they save, the judge sees whether readers count it."""
    for number in clients.turns(world, 0.3):
        node = dice.choice(world.mirrors or nodes)
        start = max(0, world.status(node).get("retrieved", 0) - dice.choice([20, 500]))
        page = get(
            PORT + node, f"/v1/log?from={start}&limit=200", headers=world.auth(node), timeout=2
        )
        if not page or not (seen := [it for it in page["entries"] if it.get("payer")]):
            continue
        it = dice.choice(seen)
        topics = tuple(map(str.encode, it["topics"]))
        deadline = from_text(it.get("not_after")) or None
        victim = Envelope(it["key"].encode(), topics, b64decode(it["data"]), not_after=deadline)
        forged = dice.choice(list(_forgeries(victim, number, dice)))
        world.note("forged", whole=crc32(forged))
        node = dice.choice(nodes)
        call(PORT + node, "/v1/transactions", forged, world.auth(node), timeout=2)


def _forgeries(victim: Envelope, number: int, dice):
    prefix, _, count = victim.key.rpartition(b"-")
    soon = prefix + b"-%d" % (int(count) + dice.randint(0, 10)) if count.isdigit() else victim.key
    data = body(f"forged-{number}", 40)
    yield victim.encode()
    # It takes or cancels a key that its payer has used, or soon will.
    yield victim._replace(key=soon, data=data).encode()
    yield Envelope(soon, (), b"", cancels=True).encode()
    # These start like a payment under the topic "a", and are plain.
    for topics in (b"a", b"a"), (b"b", b"a"), (b"", b"a"):
        yield victim._replace(topics=topics, data=data).encode()
