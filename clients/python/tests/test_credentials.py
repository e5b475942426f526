"""A token goes only to its validator, and a port's certificate vouches only for that port."""

import shutil
import ssl
import subprocess
from contextlib import ExitStack

import pytest
from conftest import cluster_at
from ports import denying_port

from tidelog import Client, Refused

NO_AUTHORITY = "-addext basicConstraints=critical,CA:FALSE"


def test_only_the_first_validator_is_shown_the_token():
    shown = [[], [], []]
    with ExitStack() as ports, pytest.raises(Refused):
        addresses = [ports.enter_context(denying_port(it)) for it in shown]
        Client(cluster_at(*addresses), [2, 0, 1], token="sesame").head()
    assert shown == [[None], [None], ["Bearer sesame"]]


def test_validator_0_is_not_shown_the_token_of_a_client_that_names_no_validator():
    shown = []
    with denying_port(shown) as address, pytest.raises(ValueError, match="name the validator"):
        Client(cluster_at(address), token="sesame").head()
    assert shown == []


def certify(folder, name: str, host: str, options: str) -> ssl.SSLContext:
    """Writes NAME.pem, and returns what a port would serve with."""
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
        f"-keyout {name}.key -out {name}.pem -subj /CN={name} -addext subjectAltName={host} {options}"
    )
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / f"{name}.pem", folder / f"{name}.key")
    return tls


def test_another_firm_that_is_trusted_cannot_pose_as_a_port(tmp_path):
    acme = certify(tmp_path, "acme", "IP:127.0.0.1", NO_AUTHORITY)
    certify(tmp_path, "mallory", "DNS:mallory.example", NO_AUTHORITY)
    signer = "-CA mallory.pem -CAkey mallory.key"
    forged = certify(tmp_path, "forged", "IP:127.0.0.1", f"{NO_AUTHORITY} {signer}")
    trusted, shown = [tmp_path / "acme.pem", tmp_path / "mallory.pem"], []
    tls = {node: ssl.create_default_context(cafile=it) for node, it in enumerate(trusted)}
    for served, outcome, timeout in (acme, Refused, 60), (forged, TimeoutError, 1):
        with denying_port(shown, served) as address, pytest.raises(outcome):
            cluster = cluster_at(address, "https://mallory.example")
            Client(cluster, 0, token="sesame", tls=tls, timeout=timeout).head()
    assert shown == ["Bearer sesame"]


def test_a_port_s_certificate_that_could_sign_for_others_is_not_trusted(tmp_path):
    certify(tmp_path, "mallory", "DNS:mallory.example", "-addext basicConstraints=CA:TRUE")
    cluster = cluster_at("https://acme.example", "https://mallory.example")
    with pytest.raises(ValueError, match="can sign for other validators"):
        Client(cluster, tls=ssl.create_default_context(cafile=tmp_path / "mallory.pem"))


@pytest.mark.parametrize("token", ["sesame", None])
@pytest.mark.parametrize("given", ["for all", "by validator"])
@pytest.mark.parametrize("in_capath", [[], ["mallory"], ["acme", "mallory"]], ids=len)
def test_a_firm_that_names_another_s_host_in_its_own_certificate_gets_no_token(
    tmp_path, token, given, in_capath
):
    greedy, tls = greedy_beside_acme(tmp_path, in_capath)
    shown = []
    with denying_port(shown, greedy) as address:
        cluster = cluster_at(address, "https://mallory.example")
        tls = tls if given == "for all" else {0: tls}
        assert_refused(lambda: Client(cluster, 0, token=token, tls=tls, timeout=1).head())
    assert not shown


def test_nor_does_it_get_a_stream(tmp_path):
    greedy, tls = greedy_beside_acme(tmp_path, ["mallory"])
    greedy.set_alpn_protocols(["h2"])
    with denying_port(shown := [], greedy) as address, pytest.raises(TimeoutError, match="`tls`"):
        list(Client(cluster_at(address), 0, token="sesame", tls=tls, timeout=5).stream([b"x"]))
    assert not shown


def greedy_beside_acme(folder, in_capath: list[str]) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """What Mallory serves with, and a context that trusts her and Acme, whose host she names too."""
    certify(folder, "acme", "IP:127.0.0.1", NO_AUTHORITY)
    greedy = certify(folder, "mallory", "DNS:mallory.example,IP:127.0.0.1", NO_AUTHORITY)
    (capath := folder / "capath").mkdir()
    tls = ssl.create_default_context(capath=capath)
    for name in "acme", "mallory":
        if name in in_capath:
            shutil.copy(folder / f"{name}.pem", capath)
        else:
            tls.load_verify_locations(folder / f"{name}.pem")
    subprocess.run(["openssl", "rehash", capath], check=True)
    return greedy, tls


def assert_refused(call) -> None:
    """A call that times out before its first handshake is over shows nothing, and is made again."""
    for _ in range(60):
        with pytest.raises((ValueError, TimeoutError)) as error:
            call()
        if "`tls`" in str(error.value):
            return
    pytest.fail(f"it is not refused for its context: {error.value}")


def test_a_validator_s_own_context_vouches_for_it_alone(tmp_path):
    acme = certify(tmp_path, "acme", "IP:127.0.0.1", NO_AUTHORITY)
    greedy = certify(tmp_path, "mallory", "DNS:mallory.example,IP:127.0.0.1", NO_AUTHORITY)
    trusted = [tmp_path / "acme.pem", tmp_path / "mallory.pem"]
    tls = {node: ssl.create_default_context(cafile=it) for node, it in enumerate(trusted)}
    at_home, elsewhere = [], []
    with denying_port(at_home, greedy) as home, denying_port(elsewhere, greedy) as other:
        cluster = cluster_at(home, other)
        while not elsewhere:
            with pytest.raises(TimeoutError):
                Client(cluster, [0, 1], token="sesame", tls=tls, timeout=2).head()
    assert not at_home and not any(elsewhere)
    with denying_port(at_home, acme) as home, pytest.raises(Refused):
        Client(cluster_at(home), 0, token="sesame", tls=tls[0]).head()
    assert at_home == ["Bearer sesame"]
