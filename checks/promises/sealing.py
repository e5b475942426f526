"""Opens sealed envelopes, written afresh from rule Y3 of docs/internals/protocol.md.

A payment of the check has one topic at the most. Its one reader is the party with that topic's name,
or else its payer.
"""

import hmac
import os
import tomllib
from itertools import product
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
        """Works out the keys that each party shares with each, under all their view keys."""
        pairs, text = {}, self.file.read_text() if self.file.exists() else ""
        tables = tomllib.loads(text).get("key", [])
        keys = dict.fromkeys((it["party"], bytes.fromhex(it["view_secret"])) for it in tables)
        for (payer, secret), (reader, readers_secret) in product(keys, keys):
            own, theirs = crypto_scalarmult_base(secret), crypto_scalarmult_base(readers_secret)
            shared = crypto_scalarmult(secret, theirs) + own + theirs
            pair = hmac.digest(self.cluster, shared, "sha256")
            # A payer seals for itself under a single key.
            if payer != reader or own == theirs:
                pairs.setdefault((payer, reader), []).append(pair)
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
        payer, topic = f"payer-{account}", sealed[topics_start + 2 : topics_end].decode("latin-1")
        for pair in self.pairs.get((payer, topic)) or self.pairs.get((payer, payer), ()):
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
