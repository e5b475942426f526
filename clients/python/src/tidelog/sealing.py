"""Opening sealed envelopes, with a disclosure or with a party's view keys (rules Y3 and Y4)."""

import hmac
import os
import tomllib
from collections.abc import Iterable
from os import PathLike
from pathlib import Path
from typing import Literal, NamedTuple

from nacl.bindings import crypto_aead_aes256gcm_decrypt, crypto_scalarmult, crypto_scalarmult_base
from nacl.exceptions import CryptoError

from .envelopes import MAX_KEY_BYTES, MAX_TOPICS, Envelope
from .errors import LacksViewKey
from .hashing import join
from .parties import Parties, Party
from .untrusted import decode_text

SALT_BYTES, KEY_BYTES, TAG_BYTES, WRAP_BYTES = 16, 32, 16, 48
NONCE, UNPACKED = bytes(12), b"\0"
# A key file's group may read it, since that is how Kubernetes and systemd hand a secret over.
FORBIDDEN_MODES = 0o037


class _Parts(NamedTuple):
    salt: bytes
    commitment: bytes
    wraps: list[bytes]
    head: bytes
    body: bytes


def _parts(envelope: Envelope) -> _Parts | None:
    sealed, start = envelope.sealed, envelope.clear_bytes
    count_at = start + SALT_BYTES + KEY_BYTES
    count = int.from_bytes(sealed[count_at : count_at + 1])
    end = count_at + 1 + count * WRAP_BYTES
    if count >= MAX_TOPICS or len(sealed) < end + TAG_BYTES:
        return None
    wraps = [sealed[at : at + WRAP_BYTES] for at in range(count_at + 1, end, WRAP_BYTES)]
    salt, commitment = sealed[start : start + SALT_BYTES], sealed[start + SALT_BYTES : count_at]
    return _Parts(salt, commitment, wraps, sealed[:end], sealed[end:])


def _expand(key: bytes, info: bytes, blocks: int = 1) -> list[bytes]:
    """HKDF-Expand with SHA-256, in blocks of 32 bytes."""
    output = [b""]
    for number in range(1, blocks + 1):
        output.append(hmac.digest(key, output[-1] + info + bytes([number]), "sha256"))
    return output[1:]


def _decrypt(key: bytes, associated: bytes, text: bytes) -> bytes | None:
    try:
        return crypto_aead_aes256gcm_decrypt(text, associated, NONCE, key)
    except CryptoError:
        return None


def unseal(cluster: bytes, account: int, envelope: Envelope, disclosure: bytes) -> Envelope | None:
    """What a sealed `envelope` from `account` holds, or None unless `disclosure` opens it."""
    key, commitment = _expand(disclosure, b"tidelog/seal/", 2)
    # Without the commitment, a payer could make one envelope that two keys open differently.
    if not (parts := _parts(envelope)) or parts.commitment != commitment:
        return None
    body = _decrypt(key, join(cluster, account, parts.head), parts.body) or b""
    end = 2 + int.from_bytes(body[:2])
    name, codec, data = body[2:end], body[end : end + 1], body[end + 1 :]
    fits = 1 <= len(name) <= MAX_KEY_BYTES and not (envelope.is_cancellation and data)
    if not fits or codec != UNPACKED:
        return None
    return envelope._replace(key=name, data=data, sealed=b"", disclosure=disclosure)


def _secret_text(path: Path) -> str:
    mode = path.stat().st_mode & 0o777
    if os.name == "posix" and mode & FORBIDDEN_MODES:
        raise ValueError(f"{path} holds secrets, but its mode is {mode:04o}; run chmod 600 {path}")
    return decode_text(path.read_bytes())


class ViewKeys:
    """The secret view keys of a party, or of several, over all their rotations."""

    def __init__(self, tables: Iterable[dict[str, str]]):
        """Takes the `[[key]]` tables of a `view.keys`."""
        keys = [(it["party"], bytes.fromhex(it["view_secret"])) for it in tables]
        self._parties = {party for party, _ in keys}
        self._secrets = {crypto_scalarmult_base(secret): secret for _, secret in keys}

    @classmethod
    def load(cls, *paths: str | PathLike[str]) -> "ViewKeys":
        """Reads these files. It raises `ValueError` for one whose mode is too open."""
        files = (tomllib.loads(_secret_text(Path(path))) for path in paths)
        return cls(table for file in files for table in file["key"])

    def open(
        self, cluster: bytes, parties: Parties, name: str, account: int, envelope: Envelope
    ) -> Envelope | Literal["foreign", "broken"]:
        """What a sealed `envelope` from an `account` of the payer `name` holds, or why it is closed.

        `parties` are those of its slot. Raises `LacksViewKey` if another key of its own could open it.
        """
        if not (payer := parties.named(name)):
            return "broken"
        has_tried, lacking, parts = False, list[Party](), _parts(envelope)
        for place, reader in enumerate(parties.readers(payer, envelope.topics)):
            if not (pair := self._pair(cluster, payer, reader)):
                lacking += [it for it in (payer, reader) if it.name in self._parties]
                continue
            has_tried = True
            disclosure = parts and _disclosure(pair, place, parts)
            if disclosure and (opened := unseal(cluster, account, envelope, disclosure)):
                return opened
        if lacking:
            raise LacksViewKey(
                f"the view key {lacking[0].view_key.hex()} of {lacking[0].name} is missing"
            )
        return "broken" if has_tried else "foreign"

    def _pair(self, cluster: bytes, payer: Party, reader: Party) -> bytes | None:
        for own, other in [(payer, reader), (reader, payer)]:
            if secret := self._secrets.get(own.view_key):
                shared = crypto_scalarmult(secret, other.view_key)
                return hmac.digest(cluster, shared + payer.view_key + reader.view_key, "sha256")
        return None


def _disclosure(pair: bytes, place: int, parts: _Parts) -> bytes | None:
    """What the reader at `place` comes to. It may be false."""
    if place == 0:
        return _expand(pair, b"tidelog/payment/" + parts.salt)[0]
    [key] = _expand(pair, b"tidelog/wrap/" + parts.salt)
    return _decrypt(key, b"", parts.wraps[place - 1]) if place <= len(parts.wraps) else None
