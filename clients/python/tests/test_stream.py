"""Streams to real validators, some of which die, freeze or turn the client away."""

import json
import os
import signal
import ssl
import subprocess
import threading
from hashlib import sha256
from itertools import count, islice, takewhile
from queue import SimpleQueue

import pytest
from conftest import cluster_at

from tidelog import Client, Refused, Unproven, verify


def payments(number):
    return [b"%d %b" % (it, os.urandom(it % 500)) for it in range(number)]


def log_of(cluster, node):
    client = Client(cluster, node)
    last = client.submit(os.urandom(16)).entry
    return list(takewhile(lambda entry: entry != last, client.follow()))


@pytest.mark.parametrize("kind", ["pages", "compact"])
def test_all_come_back_in_order_with_receipts_that_the_command_accepts(local, kind):
    given = [*payments(5000), bytes(1_000_000), b"twice", b"twice", b"x"]
    saved = list(Client(local.cluster).stream(given, compact=kind == "compact"))
    assert [it.data for it in saved] == given
    assert {it.entry for it in saved} == set(log_of(local.cluster, 3))

    sample = saved[::97] + saved[-4:]
    assert [verify(local.cluster, it.receipt) for it in sample] == [it.entry for it in sample]
    assert {kind for it in sample for kind in it.receipt["proof"]} == {kind}
    (local.folder / "r.json").write_text("\n".join(json.dumps(it.receipt) for it in sample))
    assert local.run("verify", "r.json").count("valid: ") == len(sample)


def test_a_source_may_wait_for_the_result_of_what_it_gave(cluster):
    source = SimpleQueue()
    results = Client(cluster).stream(iter(source.get, None))
    for transaction in payments(3):
        source.put(transaction)
        assert next(results).data == transaction
    source.put(None)
    assert list(results) == []


def test_an_endless_source_is_drawn_from_only_so_far_and_left_when_the_caller_goes(cluster):
    threads, drawn = set(threading.enumerate()), count()
    results = Client(cluster).stream(b"%100000d" % it for it in drawn)
    next(results)
    # Meanwhile the feeder runs into its bound.
    Client(cluster).submit(b"a round trip")
    results.close()
    for thread in set(threading.enumerate()) - threads:
        thread.join(120)
        assert not thread.is_alive()
    assert next(drawn) <= (32 << 20) // 100_000 + 2


@pytest.mark.parametrize(("wrong", "error"), [(b"", ValueError), ("text", TypeError)])
def test_what_comes_before_a_fault_of_the_source_is_saved_first(cluster, wrong, error):
    results = Client(cluster).stream([b"a", b"b", wrong, b"c"])
    assert [it.data for it in islice(results, 2)] == [b"a", b"b"]
    with pytest.raises(error):
        next(results)


def interrupted(client, given, fault):
    """Streams `given`, with `fault` in the middle, when some is saved and more is under way."""
    some_saved = threading.Event()

    def source():
        yield from given[: len(given) // 4]
        some_saved.wait()
        yield from given[len(given) // 4 : len(given) // 2]
        fault()
        yield from given[len(given) // 2 :]

    saved = []
    for it in client.stream(source()):
        some_saved.set()
        saved.append(it.entry)
    assert [it.data for it in saved] == given
    return saved


def test_a_validator_that_is_killed_and_comes_back_saves_nothing_twice(local):
    def restart():
        local.kill(0)
        local.start(0)

    saved = interrupted(Client(local.cluster), payments(20_000), restart)
    assert sorted(saved) == log_of(local.cluster, 1)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_client_of_two_validators_outlasts_the_first(local, fault):
    client = Client(local.cluster, [0, 1], timeout=120)
    saved = interrupted(client, payments(20_000), lambda: local.processes[0].send_signal(fault))
    assert set(saved) <= set(log_of(local.cluster, 2))


def test_with_no_quorum_it_ends_and_says_what_is_unknown(created):
    created.start(0)
    with pytest.raises(TimeoutError, match="transaction 0 .* unknown"):
        list(Client(created.cluster, timeout=1).stream([b"pay alice 10"]))


def test_validators_of_another_cluster_are_not_believed(cluster):
    with pytest.raises(Unproven, match="does not verify"):
        list(Client(cluster_at(*cluster.addresses), [0, 1]).stream([b"pay mallory 10"]))


@pytest.mark.parametrize("key", ["ed25519", "ec -pkeyopt ec_paramgen_curve:P-256"])
def test_a_locked_port_takes_a_token_or_a_certificate_and_nothing_else(created, key):
    folder = created.folder / ".tidelog/node-0"
    for name in ("port", "client"):
        certify = (
            f"openssl req -x509 -newkey {key} -nodes -keyout {name}.key -out {name}.pem -subj /CN=x"
            " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
        )
        subprocess.run(certify.split(), cwd=folder, check=True)
    certificate = ssl.PEM_cert_to_DER_cert((folder / "client.pem").read_text())
    with (folder / "node.toml").open("a") as config:
        config.write('[port]\ncertificate = "port.pem"\nkey = "port.key"\n')
        for kind, secret in [("token", b"secret"), ("certificate", certificate)]:
            config.write(f'[[port.clients]]\nname = "{kind}"\nrights = ["submit", "read"]\n')
            config.write(f'{kind}_sha256 = "{sha256(secret).hexdigest()}"\n')
    for node in range(4):
        created.start(node)
    cluster = cluster_at(f"https://127.0.0.1:{created.base_port}", cluster=created.cluster)
    trusting, known = (ssl.create_default_context(cafile=folder / "port.pem") for _ in range(2))
    known.load_cert_chain(folder / "client.pem", folder / "client.key")
    # A `Gateway` does this to a context that it shares.
    known.set_alpn_protocols(["http/1.1"])

    for client in Client(cluster, 0, tls=trusting, token="secret"), Client(cluster, tls=known):
        [saved] = client.stream([os.urandom(1_000_000)])
        assert saved.entry in client.follow(saved.slot)
    with pytest.raises(Refused, match="401"):
        list(Client(cluster, 0, tls=trusting, token="guess").stream([b"x"]))
    with pytest.raises(TimeoutError, match="CERTIFICATE_VERIFY_FAILED"):
        list(Client(cluster, 0, token="secret", timeout=5).stream([b"x"]))
