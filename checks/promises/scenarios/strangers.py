"""Those who misbehave at a port, and what must be refused."""

import time
from contextlib import suppress

from promises.harness import clients, payers
from promises.harness.credentials import bearer, listed_client
from promises.harness.disks import flip
from promises.harness.nuisances import beside, squatting
from promises.harness.processes import run
from promises.harness.world import NODES, PEER_PORT, PORT
from promises.messages import PAY
from promises.wire import Stream, call, field


def rude(world):
    """Strangers and listed clients misbehave at validator 0, beside a light client (N16)."""
    names = ["light", *(f"hog{it}" for it in range(5))]
    world.token = "light"
    listed = "".join(map(listed_client, names)) + listed_client("auditor", ["read"])
    world.found(listed, quota={"bytes_per_s": 4_000_000}, port_mb=600 + 850 * len(names))
    for token, wanted in ("nobody", 401), ("auditor", 403):
        status, _ = call(PORT, "/v1/transactions", b"x", bearer(token))
        world.expect("N17", f"a submission by {token}", status, wanted)

    def submit(node, name, lane):
        clients.insist(world, node, name, 250, lane, 20)

    def time_light_client(nuisance):
        beside(world, "N16", f"a light client beside {nuisance}", 8, submit, exposed=0, spared=1)

    with (
        squatting(world, PORT, 6000),
        squatting(world, PEER_PORT, 2000),
        squatting(world, PORT, 200, "hog0"),
    ):
        time.sleep(3)
        time_light_client("idle sockets and stalled uploads")
        world.expect("N16", "/livez beside them", call(PORT, "/livez", timeout=3)[0], 200)
    flood = {"each": 20, "size": 10_000, "pause": 0.025}
    for hogs in 1, 5:
        for hog in range(0 if world.calm else hogs):
            world.go(clients.streamer, 0, f"hog{hogs}{hog}", token=f"hog{hog}", **flood)
        time.sleep(2)
        time_light_client(f"{hogs} that ignore their windows")
        world.join()
    clients.finish(world)


def strangers(world):
    """Idle sockets, stalled uploads and requests of empty payments at a gateway (N27, N36)."""
    world.found()
    (world.root / "token").touch(0o600)
    (world.root / "token").write_text("secret")
    for gateway in "g", "control":
        world.gateway(gateway, "--listen-token-file", world.root / "token")
    port = world.ports["g"]
    for token in None, "secre":
        status, _ = payers.post(world, "g", "thief", b"x", token=token)
        world.expect("N31", f"a payment with the token {token}", status, 401)
    world.expect("N31", "/livez with no token", call(port, "/livez")[0], 200)

    def pay(gateway, name, lane):
        payers.pay_up(world, gateway, name, lane, 20, token="secret")

    for what, count, token in ("idle sockets", 12_000, None), ("stalled uploads", 70, "secret"):
        with squatting(world, port, count, token):
            time.sleep(0.5 if token else 4)
            beside(world, "N36", f"a payment beside {count:,} {what}", 8, pay, "g", "control")
        time.sleep(1)

    world.fault("8 requests of 4 MB of empty payments")
    streams = [Stream(port, PAY, "secret") for _ in range(8)]
    for stream in streams:
        with suppress(OSError):
            # It takes no answers, as a slow application would not.
            stream.stall()
            stream.send(field(1, b"") * (2 if world.calm else 2_000_000))
        time.sleep(0.5)
    time.sleep(4)
    for stream in streams:
        stream.close()
    clients.finish(world)


def doors(world):
    """Sizes, second processes, other people's folders and open ports must be refused."""
    world.found()
    clients.insist(world, 0, "one", 100)
    spare_port, config = PORT + 52, world.config_on_other_ports()

    def is_refused(promise, what, *words):
        done = world.command(*words, timeout=8)
        says_why = bool(done.returncode and done.returncode > 0 and done.stderr)
        world.expect(promise, f"{what} is refused with a reason", says_why, True)

    def validator_is_refused(promise, what, config):
        (path := world.config(0).with_name("other.toml")).write_text(config)
        is_refused(promise, what, "node", "--config", path)

    def gateway_is_refused(what, cluster=world.cluster, host="127.0.0.1", account=0):
        flags = "--dir", world.root / "g", "--cluster", cluster, "--listen", f"{host}:{spare_port}"
        key = cluster.parent / f"payer-{account}/payer.key"
        is_refused("N31", what, "gateway", "--payer-key", key, *flags)

    for size, wanted in (0, 400), (1_000_001, 413):
        status, _ = call(PORT, "/v1/transactions", b"x" * size)
        world.expect("N17", f"a transaction of {size} bytes", status, wanted)
    clients.insist(world, 0, "largest", 1_000_000)
    validator_is_refused("N10", "a second process on a folder", config)
    world.gateway("g")
    payers.pay_up(world, "g", "two")
    gateway_is_refused("a second process on a gateway's folder")
    status, _ = call(world.ports["g"], "/v1/transactions/two", None, {"Host": "evil.example"})
    world.expect("N31", "a foreign Host", status, 403)

    clients.finish(world)
    world.kill(*NODES)
    gateway_is_refused("a gateway off loopback with no TLS", host="0.0.0.0")
    run(world.tidelog, "dev", "--no-run", "--dir", world.root / "another")
    gateway_is_refused("another account's folder", account=1)
    gateway_is_refused("another cluster's folder", cluster=world.root / "another/cluster.toml")
    exposed = config.replace('"127.0.0.1:', '"0.0.0.0:')
    validator_is_refused("N17", "a client port off loopback with no TLS", exposed)
    borrowing = config.replace('"data"', f'"{world.data(1)}"')
    validator_is_refused("N10", "another validator's folder", borrowing)

    def contents():
        return {it: it.read_bytes() for it in world.data(1).rglob("*") if it.is_file()}

    world.expect_fsck("N11", 1, "sound disk", 0)
    flip(world.data(1) / "log/0000000000", 500_000)
    before = contents()
    world.expect_fsck("N11", 1, "disk with a flipped bit", 1)
    before[world.data(1) / "fsck-has-failed"] = b""
    world.expect("N11", "fsck adds only its note to the folder", contents() == before, True)
