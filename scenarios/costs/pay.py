#!/usr/bin/env python3
"""Times payments through a gateway and four validators on loopback: pay.py BINARY [SECONDS]

Applications each pay 250 bytes over HTTP, and wait until that is saved. The validators first have a
folder as their witness, and then only a bucket that takes 50 ms for each request.
"""

import hashlib
import http.client
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PORT, GATEWAY_PORT = 9600, 9620
BUCKET_SECONDS = 0.05


class SlowBucket(BaseHTTPRequestHandler):
    """It lists nothing, which is enough for a first start."""

    protocol_version, wbufsize = "HTTP/1.1", -1
    objects: dict[str, bytes] = {}

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        is_in_the_way = "If-None-Match" in self.headers and self.path in self.objects
        if is_in_the_way or self.headers.get("If-Match", self.tag()) != self.tag():
            self.answer(412, b"")
        else:
            self.objects[self.path] = body
            self.answer(200, b"")

    def tag(self) -> str:
        return f'"{hashlib.md5(self.objects.get(self.path, b"")).hexdigest()}"'

    def do_GET(self) -> None:
        if "list-type" in self.path:
            self.answer(200, b"<ListBucketResult/>")
        elif self.path in self.objects:
            self.answer(200, self.objects[self.path])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def answer(self, status: int, body: bytes) -> None:
        time.sleep(BUCKET_SECONDS)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", self.tag())
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object, **__: object) -> None:
        pass


def pay_until(end: float) -> list[float]:
    """The waits of one application, which pays at least once."""
    gateway = http.client.HTTPConnection("127.0.0.1", GATEWAY_PORT)
    waits: list[float] = []
    while (began := time.monotonic()) < end or not waits:
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        gateway.request("POST", "/v1/transactions?topic=bob", bytes(250), headers)
        answer = gateway.getresponse()
        said = answer.read()
        if answer.status != 200:
            raise ConnectionError(said)
        waits.append(time.monotonic() - began)
    return waits


def witness_settings(binary: str, folder: Path, bucket: str | None, node: int) -> str:
    """What takes the place of the line `[archive]`."""
    if bucket is None:
        return f'[witness]\nfolder = "{folder}"\n[archive]'
    # A release that lacks this key makes the bucket its witness anyway.
    has_key = b"same_disk" in Path(binary).read_bytes()
    return "[witness]\nsame_disk = false\n" * has_key + (
        f'[archive]\nbucket = "s3://logs/{node}"\noptions = {{ endpoint = "{bucket}", '
        'allow_http = "true", access_key_id = "test", secret_access_key = "test" }'
    )


def measure(binary: str, bucket: str | None, seconds: float) -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start(*words: str) -> subprocess.Popen[bytes]:
            quiet = subprocess.DEVNULL
            process = subprocess.Popen([binary, *words], cwd=folder, stdout=quiet, stderr=quiet)
            stack.callback(stack.enter_context(process).kill)
            return process

        start("dev", "--no-run", "--base-port", str(PORT)).wait()
        for node in range(4):
            config = folder / f".tidelog/node-{node}/node.toml"
            settings = witness_settings(binary, folder, bucket, node)
            config.write_text(config.read_text().replace("[archive]", settings))
            start("node", "--config", str(config))
        key, address = ".tidelog/payer-0/payer.key", f"127.0.0.1:{GATEWAY_PORT}"
        start("gateway", "--dir", "gateway", "--payer-key", key, "--listen", address)
        for _ in range(60):
            time.sleep(1)
            with suppress(ConnectionError):
                pay_until(time.monotonic() + 2)
                break
        for applications in 1, 64:
            with ThreadPoolExecutor(applications) as pool:
                ends = [time.monotonic() + seconds] * applications
                waits = [wait for own in pool.map(pay_until, ends) for wait in own]
            cuts = statistics.quantiles(waits, n=100, method="inclusive")
            print(
                f"{'bucket' if bucket else 'folder'}, {applications} at once: "
                f"{len(waits) / seconds:.0f} a second, "
                f"p50 {1000 * cuts[49]:.1f} ms, p99 {1000 * cuts[98]:.1f} ms"
            )


if __name__ == "__main__":
    server = ThreadingHTTPServer(("127.0.0.1", 0), SlowBucket)
    server.handle_error = lambda *_: None  # type: ignore[method-assign]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for endpoint in None, f"http://127.0.0.1:{server.server_port}":
        measure(str(Path(sys.argv[1]).resolve()), endpoint, float((sys.argv[2:] or ["10"])[0]))
