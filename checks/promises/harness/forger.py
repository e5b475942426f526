"""A member who opens the log, and sends to validators whatever may pass for another's payment."""

from base64 import b64decode
from zlib import crc32

from promises.envelopes import Envelope, decode, transactions
from promises.harness import clients
from promises.harness.record import body
from promises.harness.world import PORT
from promises.wire import call, get


def forger(world, dice, nodes):
    """Validators may refuse it all. Whatever they save, the judge sees whether readers count it."""
    for number in clients.turns(world, 0.3):
        node = dice.choice(world.mirrors or nodes)
        start = max(0, world.status(node).get("retrieved", 0) - dice.choice([20, 500]))
        path = f"/v1/log?from={start}&limit=200&proofs=true"
        page = get(PORT + node, path, headers=world.auth(node), timeout=2) or {}
        slots = [it for it in page.get("proofs", []) if it["body"].get("batch")]
        if not (signed := [it for it in slots if clients.account_in(it["header"]) is not None]):
            continue
        header, batch = (it := dice.choice(signed))["header"], b64decode(it["body"]["batch"])
        if not (found := [raw for _, raw in transactions(batch, header["count"])]):
            continue
        opened, _ = world.opener.open(clients.account_in(header), copy := dice.choice(found))
        if not (victim := decode(opened)):
            continue
        forged = dice.choice([copy, *_forgeries(victim, number, dice)])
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
