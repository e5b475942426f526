"""One validator's client port, and what its receipts prove. No Rust is involved."""

import json
import ssl
from base64 import b64decode
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from tidelog import Cluster, Entry, Unproven, verify
from tidelog.batch import root_of, transactions
from tidelog.hashing import path_root
from tidelog.order import block_hash, check_order_acks, header_digest
from tidelog.untrusted import untrusted

NO_ANSWER = 0
# Longer than the port itself waits.
TIMEOUT_S = 20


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
    """What a receipt of either kind proves, or `Unproven`."""
    with untrusted():
        if "compact" in receipt["proof"]:
            return verify(cluster, receipt)
        proof = receipt["proof"]["batch"]
        block, header = proof["order"]["block"], proof["order"]["header"]
        check_order_acks(cluster, block_hash(block), proof["order"]["acks"])
        path = [bytes.fromhex(sibling) for sibling in proof["order"]["path"]]
        leaf, at = header_digest(header), receipt["slot"] - block["first_slot"]
        if path_root(leaf, at, block["slot_count"], path) != bytes.fromhex(block["slots_root"]):
            raise Unproven("the block has another header in that slot")
        batch = b64decode(proof["batch"])
        if root_of(cluster, batch).hex() != header["root"]:
            raise Unproven("the batch does not fit its header")
        data = dict(transactions(batch, header["count"]))[receipt["index"]]
        return Entry(receipt["slot"], receipt["index"], data)
