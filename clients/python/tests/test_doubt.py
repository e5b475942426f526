"""Once a submission may have arrived, no later refusal says that nothing was submitted."""

import signal
import threading
import time
from hashlib import sha256
from urllib.request import ProxyHandler, build_opener

import pytest
from conftest import client_of
from grpclib import GRPCError, Status
from ports import denying_port, grpc_port, http_port
from test_hostile_ports import NO_PROOF, WINDOW
from test_proxies import NAMED, once, page

from tidelog import Client, Expired, Gateway, Refused

UNKNOWN = "outcome is unknown.* 401 "


def problem(status: int) -> list[bytes]:
    return page(status, "application/problem+json", NAMED)


@pytest.mark.parametrize("first", [[], page(502), page(503), problem(504)])
def test_a_denial_after_an_attempt_with_no_verdict_leaves_the_outcome_unknown(first):
    with once(first, problem(401)) as gateway, pytest.raises(TimeoutError, match=UNKNOWN):
        Gateway(gateway).pay("invoice", b"x")


def test_so_does_that_of_a_validator_which_has_taken_the_transaction():
    async def take_and_deny(call):
        await call.send_message(WINDOW)
        await call.recv_message()
        raise GRPCError(Status.UNAUTHENTICATED)

    with grpc_port(take_and_deny) as port, pytest.raises(TimeoutError, match=UNKNOWN):
        client_of(port).submit(b"x")


def test_so_does_one_beside_a_validator_that_took_it_and_lied():
    async def take_and_lie(call):
        await call.send_message(WINDOW)
        await call.recv_message()
        await call.send_message(NO_PROOF)

    with (
        denying_port([]) as home,
        grpc_port(take_and_lie) as liar,
        pytest.raises(TimeoutError, match=UNKNOWN),
    ):
        client_of(home, liar, timeout=5).submit(b"x")


def test_a_denial_of_the_first_attempt_is_a_refusal():
    with http_port(lambda _: problem(401)) as gateway, pytest.raises(Refused):
        Gateway(gateway).pay("invoice", b"x")
    with denying_port([]) as port, pytest.raises(Refused):
        client_of(port).submit(b"x")


def test_so_is_that_of_a_read():
    with once([], problem(401)) as gateway, pytest.raises(Refused):
        Gateway(gateway).status("invoice")


@pytest.mark.parametrize(("status", "error"), [(410, Expired), (422, Refused)])
def test_a_gateway_s_verdict_on_the_key_holds_for_all_attempts(status, error):
    with once(problem(504), problem(status)) as gateway, pytest.raises(error):
        Gateway(gateway).pay("invoice", b"x")


def test_a_stream_whose_access_is_withdrawn_says_what_is_unknown(local):
    payer = Client(local.cluster, timeout=600)
    payer.submit(b"first")
    local.kill(2)
    local.kill(3)

    def withdraw():
        metrics = f"{local.cluster.addresses[0]}/metrics"
        while b'{outcome="accepted"} 2' not in build_opener(ProxyHandler({})).open(metrics).read():
            time.sleep(0.05)
        with (local.folder / ".tidelog/node-0/node.toml").open("a") as config:
            config.write('[[port.clients]]\nname = "firm"\nrights = ["submit"]\n')
            config.write(f'token_sha256 = "{sha256(b"new").hexdigest()}"\n')
        local.processes[0].send_signal(signal.SIGHUP)

    threading.Thread(target=withdraw, daemon=True).start()
    with pytest.raises(TimeoutError, match=f"transaction 0 .*{UNKNOWN}"):
        list(payer.stream([b"second"]))
