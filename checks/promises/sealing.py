"""Opens sealed envelopes, written afresh from rule Y3 of docs/internals/protocol.md.

No topic of the check has an owner, so a payment's one reader is its payer.
"""

import hmac
import os
import tomllib
from pathlib import Path

from nacl.bindings import crypto_aead_aes256gcm_decrypt, crypto_scalarmult, crypto_scalarmult_base
from nacl.exceptions import CryptoError

from promises.envelopes import MAGIC

SEALED_KINDS, WITH_DEADLINE = (b"\3", b"\4", b"\5"), 5


def is_sealed(transaction: bytes) -> bool:
    return transaction.startswith(MAGIC) and transaction[8:9] in SEALED_KINDS


def without_view_keys() -> dict:
    """The environment of an auditor, who has only what a receipt or a statement discloses."""
    return {name: value for name, value in os.environ.items() if name != "TIDELOG_VIEW_KEYS"}


def _expand(key: bytes, info: bytes, after=b"", block=b"\1") -> bytes:
    """One block of HKDF-Expand."""
    return hmac.digest(key, after + info + block, "sha256")


class Opener:
    """It has the view keys that are beside the `cluster` file, if there are any."""

    def __init__(self, cluster: Path):
        self.cluster = bytes.fromhex(tomllib.loads(cluster.read_text())["fingerprint"])
        self.file, self.pairs = cluster.with_name("view.keys"), {}
        self.reload()

    def reload(self):
        pairs, text = {}, self.file.read_text() if self.file.exists() else ""
        for it in tomllib.loads(text).get("key", []):
            public = crypto_scalarmult_base(secret := bytes.fromhex(it["view_secret"]))
            shared = crypto_scalarmult(secret, public) + public + public
            pairs.setdefault(it["party"], []).append(hmac.digest(self.cluster, shared, "sha256"))
        self.pairs = pairs

    def open(self, account: int | None, sealed: bytes) -> tuple[bytes, str | None]:
        """The clear envelope and its disclosure. Anything that does not open stays as it is."""
        if not is_sealed(sealed):
            return sealed, None
        topics_start = 17 if sealed[8] == WITH_DEADLINE else 9
        topics_end = topics_start + 1
        for _ in range(sealed[topics_start]):
            topics_end += 1 + sealed[topics_end]
        salt, commitment = sealed[topics_end:][:16], sealed[topics_end + 16 :][:32]
        head, body = sealed[: topics_end + 49], sealed[topics_end + 49 :]
        for pair in self.pairs.get(f"payer-{account}", ()):
            disclosure = _expand(pair, b"tidelog/payment/" + salt)
            key = _expand(disclosure, b"tidelog/seal/")
            if _expand(disclosure, b"tidelog/seal/", key, b"\2") != commitment:
                continue
            associated = self.cluster + account.to_bytes(8) + head
            try:
                body = crypto_aead_aes256gcm_decrypt(body, associated, bytes(12), key)
            except CryptoError:
                break
            key_end = 2 + int.from_bytes(body[:2])
            if body[key_end] == 0:
                start = MAGIC + bytes([sealed[8] - 3]) + sealed[9:topics_start] + body[:key_end]
                clear = start + sealed[topics_start:topics_end] + body[key_end + 1 :]
                return clear, disclosure.hex()
        return sealed, None
