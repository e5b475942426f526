"""One validator's client port, and what its receipts prove. No Rust is involved."""

import json
import ssl
from base64 import b64decode
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey
from tidelog import Cluster, Entry, Unproven, verify
from tidelog.hashing import digest, path_root
from tidelog.proofs import untrusted

NO_ANSWER = 0
# Longer than the port itself waits.
TIMEOUT_S = 20
ORDER_ACK = 1
BLOCK = "number parent first_slot slot_count slots_root tips_root cut".split()
HEADER = "lane generation height parent length count root prints nonce".split()


class Port:
    """A connection to one validator, for one thread. It never retries by itself."""

    def __init__(self, folder: Path, node: int, client: str = "check"):
        self.cluster = Cluster.load(folder / "cluster.toml")
        self.address = self.cluster.addresses[node].removeprefix("https://")
        self.certificate = (folder / "port.pem").read_text()
        token = (folder / f"{client}-token").read_text()
        self.credentials = {"authorization": f"Bearer {token}"}
        tls = ssl.create_default_context(cadata=self.certificate)
        self._http = HTTPSConnection(self.address, timeout=TIMEOUT_S, context=tls)

    def ask(self, path: str, body: bytes | None = None) -> tuple[int, dict]:
        """The status and the JSON of the answer."""
        try:
            self._http.request("GET" if body is None else "POST", path, body, self.credentials)
            answer = self._http.getresponse()
            is_json, text = "json" in answer.getheader("content-type", ""), answer.read()
            return answer.status, json.loads(text) if is_json else {}
        except (OSError, HTTPException):
            self._http.close()
            return NO_ANSWER, {}


def entry_of(cluster: Cluster, receipt: dict) -> Entry:
    """What a receipt says, or `Unproven`.

    A batch receipt is checked by all of rule F11 but the erasure code, which Python lacks. So it
    is no proof against a liar.
    """
    with untrusted():
        if "compact" in receipt["proof"]:
            return verify(cluster, receipt)
        proof = receipt["proof"]["batch"]
        block, header = proof["order"]["block"], proof["order"]["header"]
        _check_acks(cluster, _hash(b"tidelog/block/", block, BLOCK), proof["order"]["acks"])
        path = [bytes.fromhex(sibling) for sibling in proof["order"]["path"]]
        leaf, at = _hash(b"tidelog/header/", header, HEADER), receipt["slot"] - block["first_slot"]
        if path_root(leaf, at, block["slot_count"], path) != bytes.fromhex(block["slots_root"]):
            raise Unproven("the block has another header in that slot")
        transactions = list(_transactions(b64decode(proof["batch"])))
        if len(transactions) != header["count"]:
            raise Unproven("the batch does not fit its header")
        return Entry(receipt["slot"], receipt["index"], transactions[receipt["index"]])


def _hash(label: bytes, fields: dict, names: list[str]) -> bytes:
    values = (fields[name] for name in names)
    return digest(label, *(bytes.fromhex(it) if isinstance(it, str) else it for it in values))


def _check_acks(cluster: Cluster, block_hash: bytes, acks: list[dict]):
    if len({ack["signer"] for ack in acks}) <= cluster.f:
        raise Unproven("too few validators ack the block")
    statement = cluster.statement(ORDER_ACK, block_hash)
    for ack in acks:
        key = VerifyKey(cluster.signing_keys[ack["signer"]])
        try:
            key.verify(statement, bytes.fromhex(ack["signature"]))
        except CryptoError:
            raise Unproven("an order ack does not verify") from None


def _transactions(batch: bytes):
    at = 0
    while at < len(batch):
        end = at + 3 + int.from_bytes(batch[at : at + 3], "big")
        yield batch[at + 3 : end]
        at = end
