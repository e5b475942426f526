"""What a lying validator can send, beyond false proofs."""

import threading
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from test_vectors import CLUSTER, READ, RECEIPT, VECTORS

from tidelog import Client, Unproven, verify
from tidelog.reads import Slots


def respellings(value):
    """Every way of writing `value` with one part in a form that `tidelog verify` refuses."""
    if isinstance(value, dict):
        yield {**value, "unknown": 1}
        yield [*value.items()]
        for key, part in value.items():
            yield from ({**value, key: it} for it in respellings(part))
    elif isinstance(value, list):
        yield value + value[:1] if value else ""
        with suppress(TypeError):
            yield dict.fromkeys(value)
        for at, part in enumerate(value):
            yield from ([*value[:at], it, *value[at + 1 :]] for it in respellings(part))
    elif isinstance(value, str):
        yield from (f" {value}", f"{value}=")
        if (digits := value.rstrip("=")) != value:
            yield digits[:-1] + chr(ord(digits[-1]) + 1) + value[len(digits) :]


@pytest.mark.parametrize("kind", ["page_receipt", "compact_receipt"])
def test_a_receipt_that_others_would_refuse_is_not_accepted(kind):
    """Otherwise a liar could leave its client with a receipt that convinces nobody else."""
    for receipt in respellings(VECTORS[kind]):
        with pytest.raises(Unproven):
            verify(CLUSTER, receipt)


def test_a_mended_batch_has_its_header_s_length():
    batch = b64encode(b64decode(READ["body"]["batch"]) + b"\0").decode()
    body = {"checkpoint": {"log": RECEIPT["proof"]["compact"]["log"], "batch": batch}}
    with pytest.raises(Unproven, match="not the mended batch"):
        Slots(CLUSTER).entries(1, {**READ, "body": body})


def submit_to_liar(status: int, parts: list[bytes], *, pause=0.0, lost=0, timeout=60.0):
    """Submits to a validator that answers once, with `parts`, and hangs up `lost` bytes early."""

    class Liar(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.send_header("Retry-After", "9" * 5000)
            self.send_header("Content-Length", str(sum(map(len, parts)) + lost))
            self.end_headers()
            with suppress(OSError):
                for part in parts:
                    self.wfile.write(part)
                    time.sleep(pause)

    with HTTPServer(("127.0.0.1", 0), Liar) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        cluster = replace(CLUSTER, addresses=[f"http://127.0.0.1:{server.server_port}"])
        Client(cluster, timeout=timeout).submit(b"pay alice 10")


def test_json_that_is_nested_without_end_proves_nothing():
    with pytest.raises(Unproven):
        submit_to_liar(200, [b"[" * 1_000_000])


@pytest.mark.parametrize("status", [200, 400])
def test_an_answer_is_not_read_beyond_the_longest_honest_one(status):
    with pytest.raises(Unproven, match="too long"):
        submit_to_liar(status, [bytes(1 << 20)] * 100)


def test_neither_a_trickle_nor_a_long_pause_outlasts_the_timeout():
    with pytest.raises(TimeoutError):
        submit_to_liar(200, [b" "] * 100, pause=0.05, timeout=0.5)
    with pytest.raises(TimeoutError):
        submit_to_liar(503, [], timeout=0.5)


def test_an_answer_that_is_cut_short_is_no_lie():
    with pytest.raises(TimeoutError):
        submit_to_liar(200, [b"{"], lost=1, timeout=0.5)
