"""A gateway's applications have their own credentials and rights, which reloads change (N47)."""

import json
import signal
from hashlib import sha256

from promises.harness import clients, payers
from promises.harness.credentials import bearer
from promises.wire import call

# What each right admits to.
PATHS = {"pay": "/v1/transactions/first", "read": "/v1/log?from=0", "monitor": "/metrics"}


def applications(world):
    world.found()
    file = world.root / "applications.toml"
    listed = {right: [right] for right in PATHS}
    file.write_text(_list(listed))
    world.gateway("g", "--applications", file)

    def status(token, right):
        return call(world.ports["g"], PATHS[right], headers=bearer(token))[0]

    def reload(text):
        file.write_text(text)
        world.processes["g"].send_signal(signal.SIGHUP)

    payers.pay_up(world, "g", "first", token="pay")
    world.go(_bystander)
    for token in *PATHS, "unknown", None:
        refusal = 403 if token in listed else 401
        for right in PATHS:
            wanted = 200 if token == right else refusal
            world.expect(
                "N47", f"the token {token} at {PATHS[right]}", status(token, right), wanted
            )
        if token != "pay":
            # This is not noted as sent, so the judge objects if it is in the log.
            got, _ = payers.post(world, "g", f"by-{token}", b"unauthorised", token=token)
            world.expect("N47", f"a payment with the token {token}", got, refusal)

    for rights, wanted in (["read"], 200), (["monitor"], 403), (None, 401):
        reload(_list(listed | ({"new": rights} if rights else {})))
        what = f"{wanted} for a reader that is listed with {rights}"
        world.wait("N47", what, lambda: status("new", "read") == wanted, 10)

    def has_refused():
        _, text = call(world.ports["g"], "/metrics", headers=bearer("monitor"))
        return b"\ntidelog_gateway_reload_refused 1" in text

    reload(_list({"new": ["read"]}) + "[[broken")
    world.wait("N47", "a broken list to be refused", has_refused, 10)
    got = [status(token, "read") for token in ("read", "new")]
    world.expect("N47", "the old reader and the new, after a broken list", got, [200, 401])
    clients.finish(world)


def _list(rights_by_token: dict[str, list[str]]) -> str:
    return "".join(
        f'[[application]]\nname = "{token}"\nrights = {json.dumps(rights)}\n'
        f'token_sha256 = "{sha256(token.encode()).hexdigest()}"\n'
        for token, rights in rights_by_token.items()
    )


def _bystander(world, _):
    for number in clients.turns(world, 0):
        outcome, _ = payers.pay(world, "g", f"p-{number}", token="pay")
        world.expect("N47", "a payment that is not retried, amid reloads", outcome, "saved")
