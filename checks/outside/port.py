"""One validator's client port, or one gateway's. No Rust is involved."""

import json
import ssl
from contextlib import contextmanager
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from threading import Lock
from urllib.parse import urlencode

import grpc
from tidelog import Cluster

import gateways

NO_ANSWER = 0
# Longer than the port itself waits.
TIMEOUT_S = 20
# Each channel makes a connection of its own, and at once.
CHANNEL = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
# Two threads must not compile a schema at once.
_COMPILING = Lock()


class _Connection:
    """For one thread. It never retries by itself."""

    def __init__(self, folder: Path, address: str, client: str, timeout_s: float):
        self.cluster, self.address = Cluster.load(folder / "cluster.toml"), address
        self.certificate = (folder / "port.pem").read_text()
        token = (folder / f"{client}-token").read_text()
        self.credentials = {"authorization": f"Bearer {token}"}
        tls = ssl.create_default_context(cadata=self.certificate)
        self._http = HTTPSConnection(address, timeout=timeout_s, context=tls)
        # If this is set, it hangs up so soon after it has sent a request.
        self.patience_s = None

    def ask(self, path: str, body: bytes | None = None, headers=()) -> tuple[int, dict]:
        """The status and the JSON of the answer, whose bytes stay in `self.body`."""
        try:
            method = "GET" if body is None else "POST"
            self._http.request(method, path, body, self.credentials | dict(headers))
            if self.patience_s:
                self._http.sock.settimeout(self.patience_s)
            answer = self._http.getresponse()
            is_json, self.body = "json" in answer.getheader("content-type", ""), answer.read()
            return answer.status, json.loads(self.body) if is_json else {}
        except (OSError, HTTPException):
            self._http.close()
            return NO_ANSWER, {}


class Port(_Connection):
    def __init__(self, folder: Path, node: int, client: str = "check", timeout_s=TIMEOUT_S):
        address = Cluster.load(folder / "cluster.toml").addresses[node].removeprefix("https://")
        super().__init__(folder, address, client, timeout_s)


class GatewayPort(_Connection):
    def __init__(self, folder: Path, number: int, client="application", timeout_s=TIMEOUT_S):
        super().__init__(folder, gateways.address(folder, number), client, timeout_s)
        self.number, self.name = number, f"gateway {number}"
        with _COMPILING:
            self.messages, self._services = grpc.protos_and_services("gateway.proto")

    def pay(self, key: str, data: bytes, topics: list[str]) -> tuple[int, dict]:
        query = urlencode({"topic": topics}, doseq=True)
        return self.ask(f"/v1/transactions?{query}", data, {"Idempotency-Key": key})

    @contextmanager
    def stub(self):
        options = [*CHANNEL, ("grpc.max_receive_message_length", -1)]
        tls = grpc.ssl_channel_credentials(self.certificate.encode())
        with grpc.secure_channel(self.address, tls, options) as channel:
            yield self._services.GatewayStub(channel)

    @property
    def metadata(self) -> list:
        return list(self.credentials.items())
