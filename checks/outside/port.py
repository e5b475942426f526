"""One validator's client port. No Rust is involved."""

import json
import ssl
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from tidelog import Cluster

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
