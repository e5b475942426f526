"""Certificates, and the settings that admit a client to a validator's port."""

import hashlib
import ssl
from pathlib import Path

from promises.harness.processes import run


def bearer(token: str | None) -> dict:
    return {"Authorization": f"Bearer {token}"} if token else {}


def listed_client(
    name: str, rights=("submit", "read"), certificate: Path | None = None, token: str | None = None
) -> str:
    """Settings that admit a client with this certificate or token. By default its token is its name."""
    kind = "certificate" if certificate else "token"
    secret = (token or name).encode()
    if certificate:
        secret = ssl.PEM_cert_to_DER_cert(certificate.read_text())
    proof = f'{kind}_sha256 = "{hashlib.sha256(secret).hexdigest()}"'
    return f'[[port.clients]]\nname = "{name}"\nrights = {list(rights)}\n{proof}\n'


def certify(path: Path, address: str, runner=()) -> Path:
    """Makes a certificate that signs itself, and beside it a key with the suffix `.key`."""
    new = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=check"
    new += f" -addext subjectAltName=IP:{address} -addext basicConstraints=critical,CA:FALSE"
    run(*runner, *new.split(), "-keyout", path.with_suffix(".key"), "-out", path)
    return path
