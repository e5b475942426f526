"""One validator's client port, or one gateway's. No Rust is involved."""

import json
import ssl
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from threading import Lock
from urllib.parse import urlencode

import grpc
from tidelog import Cluster

NO_ANSWER = 0
# Longer than the port itself waits.
TIMEOUT_S = 20
GATEWAY_PORT = 7300
# Each channel makes a connection of its own, and at once.
CHANNEL = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
# Two threads must not compile a schema at once.
_COMPILING = Lock()


class _Connection:
    """For one thread. It never retries by itself."""

    def __init__(self, folder: Path):
        self.cluster = Cluster.load(folder / "cluster.toml")
        self.credentials = {}

    def ask(self, path: str, body: bytes | None = None, headers=()) -> tuple[int, dict]:
        """The status and the JSON of the answer, whose bytes stay in `self.body`."""
        try:
            method = "GET" if body is None else "POST"
            self._http.request(method, path, body, self.credentials | dict(headers))
            answer = self._http.getresponse()
            is_json, self.body = "json" in answer.getheader("content-type", ""), answer.read()
            return answer.status, json.loads(self.body) if is_json else {}
        except (OSError, HTTPException):
            self._http.close()
            return NO_ANSWER, {}


class Port(_Connection):
    def __init__(self, folder: Path, node: int, client: str = "check", timeout_s=TIMEOUT_S):
        super().__init__(folder)
        self.address = self.cluster.addresses[node].removeprefix("https://")
        self.certificate = (folder / "port.pem").read_text()
        token = (folder / f"{client}-token").read_text()
        self.credentials = {"authorization": f"Bearer {token}"}
        tls = ssl.create_default_context(cadata=self.certificate)
        self._http = HTTPSConnection(self.address, timeout=timeout_s, context=tls)


class GatewayPort(_Connection):
    def __init__(self, folder: Path, number: int, timeout_s=TIMEOUT_S):
        super().__init__(folder)
        self.name, self.address = f"gateway {number}", f"127.0.0.1:{GATEWAY_PORT + number}"
        self._http = HTTPConnection(self.address, timeout=timeout_s)
        with _COMPILING:
            self.messages, self._services = grpc.protos_and_services("gateway.proto")

    def pay(self, key: str, data: bytes, topics: list[str]) -> tuple[int, dict]:
        query = urlencode({"topic": topics}, doseq=True)
        return self.ask(f"/v1/transactions?{query}", data, {"Idempotency-Key": key})

    @contextmanager
    def stub(self):
        options = [*CHANNEL, ("grpc.max_receive_message_length", -1)]
        with grpc.insecure_channel(self.address, options) as channel:
            yield self._services.GatewayStub(channel)
