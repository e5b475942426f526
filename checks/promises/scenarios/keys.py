"""Idempotency keys that are not tidy, over HTTP and gRPC, and through Python (N21, N25, P1)."""

import signal
import time

from tidelog import Gateway

from promises.harness import clients, payers
from promises.harness.record import body
from promises.wire import call

PADDED = ["INV     ", "  lead", "tab\t"]
NOT_ASCII = ["é", "Ã©", "日本"]
LIKE_URLS = ["a/b", "/slash", "..", "a%2Fb", "a+b c", "q?x#y"]
ODD_KEYS = [*PADDED, *NOT_ASCII, *LIKE_URLS, '"quoted"', "k" * 255]


def keys(world):
    world.found()
    for gateway in "http", "grpc", "python":
        world.gateway(gateway)
    for number, key in enumerate([f"tidy-{it}" for it in range(5)] if world.calm else ODD_KEYS):
        for gateway in "http", "grpc":
            _pay_both_ways(world, gateway, number, key)
        _pay_by_python(world, f"python-{number}", key)

    port = world.ports["http"]
    for key, data in ("k" * 256, b"x"), ("no-data", b""), ("too-large", b"x" * 1_000_000):
        status, _ = call(port, "/v1/transactions", data, {"Idempotency-Key": key})
        world.expect("N25", f"a malformed payment {key[:9]}", status, 400, 413)
        status, _ = call(port, f"/v1/transactions/{key}")
        world.expect("N25", f"the key {key[:9]} afterwards", status, 400, 404)
    clients.finish(world)


def _pay_both_ways(world, gateway, number, key):
    """First in the way that the gateway is named after. A key may be refused as invalid."""
    what = f"the key {ascii(key[:20])}, sent over {gateway}"
    name = f"{what} and then the other way,"

    def by_http():
        return payers.pay(world, gateway, name, key, under="N25")[0]

    def by_grpc():
        return payers.pay_by_grpc(world, gateway, name, key, "N25")

    first, second = (by_http, by_grpc) if gateway == "http" else (by_grpc, by_http)
    outcome = first()
    world.expect("N25", what, outcome, "saved", "invalid")
    if outcome == "saved":
        state = payers.ask(world, gateway, key, under="N25")
        world.expect("N25", f"GET of {what}", state, "saved", "invalid")
    second()


def _pay_by_python(world, name, key):
    gateway = Gateway(f"127.0.0.1:{world.ports['python']}", timeout=5)
    payers.note_payment(world, "python", name, world.now(), "N21", None, key=key)
    try:
        gateway.pay(key, body(name, payers.DATA_BYTES), topics=["a"])
        outcome = "saved"
    except Exception as error:
        outcome = repr(error)[:60]
    # Only a key that no HTTP header can carry may be refused.
    if key not in PADDED:
        world.expect("N21", f"`pay` with the key {key[:20]!r}", outcome, "saved")
    if outcome == "saved":
        try:
            state = found.state if (found := gateway.status(key)) else "unknown"
        except Exception:
            state = "refused"
        world.expect("N21", f"`status` of the paid key {key[:20]!r}", state, "saved", "refused")


def python_restarts(world):
    """Each call of `Gateway.pay` must outlast the kills of its gateway, and pay once (N21)."""
    world.found()
    world.gateway("g")
    for prefix in "abcdef":
        world.go(_python_payer, prefix)
    for turn in range(12):
        time.sleep(world.random.uniform(0.1, 2))
        if not world.calm:
            world.fault("restart the gateway")
            world.kill("g", how=world.random.choice([signal.SIGKILL, signal.SIGTERM]))
            time.sleep(world.random.choice([0, 0, 3]))
            world.gateway("g", node=turn % 4)
    clients.finish(world)


def _python_payer(world, dice, prefix):
    gateway = Gateway(f"127.0.0.1:{world.ports['g']}")
    for number in clients.turns(world, 0.05):
        old = dice.randrange(number + 1)
        for name in f"{prefix}-{number}", f"{prefix}-{old}":
            sent, error = world.now(), None
            payers.note_payment(world, "g", name, sent, "N21", None)
            try:
                saved = gateway.pay(name, body(name, payers.DATA_BYTES), topics=["a"])
                where = {"slot": saved.slot, "index": saved.index}
                payers.note_payment(world, "g", name, sent, "N21", "saved", **where)
                found = gateway.status(name)
                world.expect("N21", f"`status` of {name}", found and found.state, "saved")
            except Exception as raised:
                error = repr(raised)[:200]
            world.expect("N21", f"a call for {name} raises", error, None)
