"""Makes a cluster for the check: one folder, which can be copied to every machine."""

import secrets
import subprocess
from hashlib import sha256
from pathlib import Path
from ssl import PEM_cert_to_DER_cert

CLIENT_PORT = 7400
# So small that chunks are evicted and old batches thinned while the faults go on.
BUDGET_MB = 16

NODE_FILE = """\
cluster = "../cluster.toml"
key = "node.key"
data = "data"
listen = {{ peers = "0.0.0.0:{peers}", clients = "0.0.0.0:{clients}" }}
limits = {{ chunk_store_mb = {budget}, whole_log_mb = {budget} }}

[port]
certificate = "../port.pem"
key = "../port.key"
"""
CLIENT = """
[[port.clients]]
name = "{name}"
{kind}_sha256 = "{hash}"
rights = ["submit", "read"]
"""


def found(tidelog: Path, folder: Path, n: int, hosts: list[str]):
    """Validator i is to run on host i mod len(hosts), from `folder/node-i/node.toml`."""
    quietly(tidelog, "dev", "--no-run", "--nodes", n, "--dir", folder, "--base-port", CLIENT_PORT)
    certify(folder, "port", ",".join(f"DNS:{host}" for host in hosts))
    listed = "".join(new_client(folder, name) for name in ("check", "firm", "hog"))
    listed += new_identity(folder)

    cluster = (folder / "cluster.toml").read_text()
    # Chunk stores this small are refused with the usual quota.
    cluster = cluster.replace("unordered_bytes = 24000000", "unordered_bytes = 4000000")
    for node in range(n):
        host, clients, peers = hosts[node % len(hosts)], CLIENT_PORT + node, peer_port(n, node)
        cluster = cluster.replace(f'"127.0.0.1:{peers}"', f'"{host}:{peers}"')
        cluster = cluster.replace(f'"http://127.0.0.1:{clients}"', f'"https://{host}:{clients}"')
        text = NODE_FILE.format(peers=peers, clients=clients, budget=BUDGET_MB)
        (folder / f"node-{node}/node.toml").write_text(text + listed)
    (folder / "cluster.toml").write_text(cluster)


def new_client(folder: Path, name: str) -> str:
    """Writes a new token to `folder`, and returns the client's entry for `node.toml`."""
    token = secrets.token_hex(32)
    (folder / f"{name}-token").write_text(token)
    return CLIENT.format(name=name, kind="token", hash=sha256(token.encode()).hexdigest())


def new_identity(folder: Path) -> str:
    """The same for the certificate of gateways and exporters. A token would not let them fail over."""
    certify(folder, "firm", "DNS:firm")
    certificate = (folder / "firm.pem").read_text()
    (folder / "identity.pem").write_text(certificate + (folder / "firm.key").read_text())
    digest = sha256(PEM_cert_to_DER_cert(certificate)).hexdigest()
    return CLIENT.format(name="gateways", kind="certificate", hash=digest)


def certify(folder: Path, name: str, hosts: str):
    quietly(
        *"openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256".split(),
        *("-subj", "/CN=check", "-addext", f"subjectAltName={hosts}"),
        *("-addext", "basicConstraints=critical,CA:FALSE"),
        *("-keyout", folder / f"{name}.key", "-out", folder / f"{name}.pem"),
    )


def peer_port(n: int, node: int) -> int:
    return CLIENT_PORT + n + node


def quietly(*command):
    subprocess.run([str(word) for word in command], check=True, capture_output=True)
