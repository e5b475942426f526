"""What operators rely on: reloads (N12) and alerts (N34)."""

import itertools
import json
import re
import signal
import time

from promises import REPOSITORY
from promises.harness import clients, payers
from promises.harness.credentials import bearer, listed_client
from promises.harness.disks import fill, free, kept_full, mount
from promises.harness.processes import run
from promises.harness.world import NODES, PORT
from promises.wire import call, get

PROMETHEUS_PORT = PORT + 90


def reload(world):
    """Clients and addresses change, files are broken, and last a key is used twice."""
    world.token = "light"
    world.found(listed_client("light"))
    for node in NODES:
        world.go(clients.submitter, node, "h")
    usual, states = {node: world.config(node).read_text() for node in NODES}, set()

    def watch(world, _):
        for _ in clients.turns(world, 0.02):
            states.update(it["state"] for node in NODES if (it := world.status(node)))

    def hang_up(outcome, edit):
        def reloads(node):
            return world.status(node).get("reloads", {}).get(outcome, 0)

        world.fault(f"a reload that should be {outcome}")
        for node in NODES:
            before = reloads(node)
            world.config(node).write_text(edit(usual[node]))
            world.processes[node].send_signal(signal.SIGHUP)
            world.wait("N12", f"a reload to be {outcome}", lambda: reloads(node) > before, 20)

    def guest_gets(status, when):
        got = [
            call(PORT + node, "/v1/log?from=0&limit=1", None, bearer("guest"))[0] for node in NODES
        ]
        world.expect("N12", f"a guest {when}", got, [status] * 4)

    def change_addresses(action, network):
        for one, other in itertools.combinations(NODES, 2):
            run("ip", "address", action, f"{network}{one}.{other}/32", "dev", "lo")

    clients.insist(world, 0, "first", 20)
    world.settle("a first transaction")
    world.go(watch)
    guest_gets(401, "before")
    hang_up("applied", lambda config: config + listed_client("guest"))
    guest_gets(200, "who was added")
    for broken in "[[[", "[limits]\nno_such_key = 1\n":
        hang_up("refused", lambda config: config + broken)
        guest_gets(200, "after a broken file without it")
    change_addresses("add", "10.8.")
    hang_up("applied", lambda config: config.replace("10.9.", "10.8."))
    guest_gets(401, "who was removed")
    change_addresses("delete", "10.9.")
    # By then every connection to an old address has been given up.
    time.sleep(12)
    is_saved = bool(clients.insist(world, 0, "moved", 20, patience=30))
    world.expect("N12", "saving with the old addresses gone", is_saved, True)
    world.settle("new addresses", "N12")
    world.expect("N12", "the states all through the reloads", sorted(states), ["voting"])
    clients.finish(world)
    _use_a_key_twice(world)


def _use_a_key_twice(world):
    def reports():
        metrics = [call(PORT + node, "/metrics", None, world.auth(node))[1] for node in NODES]
        return [re.search(rb"(?m)^tidelog_member_key_used_twice\S* 1", it) for it in metrics]

    twin = world.config(0).with_name("twin.toml")
    twin.write_text(world.config_on_other_ports().replace('"data"', '"twin"'))
    world.expect("N12", "reports of a twin before there is one", any(reports()), False)
    world.spoil(0)
    world.spawn("twin", world.tidelog, "node", "--config", twin)
    world.wait("N12", "all to report two processes with one key", lambda: all(reports()), 60)


def alerts(world):
    """Prometheus has the rules of deploy/monitoring, while disks fill and a validator hangs."""
    world.found()
    mount(world.root / "full")
    world.gateway("free")
    world.gateway("pinned", "--via")
    world.gateway("full", node=2)
    validators, gateways = [PORT + node for node in NODES], world.ports
    _start_prometheus(world, {"tidelog": validators, "tidelog-gateway": gateways.values()})

    def are_ready():
        return all(_readiness(port) == 200 for port in [*validators, *gateways.values()])

    def is_paged(what, port, *alerts):
        world.wait("N34", f"a page for {what}", lambda: {*alerts} & {*_pages(port)}, 180)

    def is_told(what, port, *alerts, status=503):
        world.wait("N34", f"/readyz to fail for {what}", lambda: _readiness(port) == status, 60)
        is_paged(what, port, *alerts)

    for name in gateways:
        world.go(payers.payer, name, name)
    time.sleep(15)
    world.expect("N34", "/readyz while all is well", are_ready(), True)
    # The payers do reuse keys.
    needless = [it for it in _firing() if it["alertname"] != "GatewayKeyReused"]
    world.expect("N34", "alerts while all is well", needless, [])
    if world.calm:
        return clients.finish(world)

    with world.paused(0):
        world.fault("hang 0, and fill a gateway's disk")
        fill(world.root / "full")
        with kept_full(world.root / "full"):
            is_told("a gateway with a full disk", gateways["full"], "GatewayHalted", "GatewayFull")
        is_told("a hung validator", PORT, "TidelogDown", status=0)
        is_told("a gateway whose only validator hangs", gateways["pinned"], "GatewayStuck")
        outcome, _ = payers.pay_up(world, "free", "beside-a-hung-home")
        world.expect("N34", "a gateway that may fail over pays", outcome, "saved")
        signs = [_readiness(gateways["free"]), _pages(gateways["free"])]
        world.expect("N34", "its /readyz and pages", signs, [200, []])

        world.fault("fill 1")
        fill(world.data(1))
        world.go(clients.submitter, 1, "big", size=100_000)
        is_told("a validator with a full disk", PORT + 1, "TidelogHalted")
        is_paged("a log that has stopped", PORT + 2, "TidelogStalled")
        for port in PORT + 2, gateways["free"]:
            world.expect("N34", f"/readyz of {port} with no quorum", _readiness(port), 503)
    free(world.root / "full")
    free(world.data(1))
    world.wait("N34", "all to be ready again", are_ready, 90)
    clients.finish(world)


def _start_prometheus(world, ports_by_job):
    rules, config = REPOSITORY / "deploy/monitoring", world.root / "prometheus.yml"
    settings = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [f"{rules}/alerts.yml", f"{rules}/gateway-alerts.yml"],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{it}" for it in ports]}]}
            for job, ports in ports_by_job.items()
        ],
    }
    config.write_text(json.dumps(settings))
    flags = [f"--config.file={config}", f"--storage.tsdb.path={world.root}/tsdb"]
    flags += [f"--web.listen-address=127.0.0.1:{PROMETHEUS_PORT}"]
    world.spawn("prometheus", "prometheus", *flags)


def _readiness(port) -> int:
    return call(port, "/readyz", timeout=10)[0]


def _firing() -> list[dict]:
    answer = get(PROMETHEUS_PORT, "/api/v1/alerts")
    every = answer["data"]["alerts"] if answer else []
    return [it["labels"] for it in every if it["state"] == "firing"]


def _pages(port) -> list[str]:
    its_own = [it for it in _firing() if it.get("instance") == f"127.0.0.1:{port}"]
    return sorted(it["alertname"] for it in its_own if it["severity"] == "page")
