"""A port that abuses HTTP or gRPC itself neither holds a client, nor fills it, nor steers it."""

import asyncio
import json
import socket
import socketserver
import ssl
import threading
import time
import tracemalloc
from contextlib import contextmanager, suppress
from dataclasses import replace
from itertools import chain, count, repeat

import pytest
from grpclib.const import Cardinality, Handler
from grpclib.encoding.base import CodecBase
from grpclib.server import Server
from test_vectors import CLUSTER, RECEIPT

from tidelog import Client, Gateway, Refused, Unproven, log, servers, wire

OK = b"HTTP/1.1 200 OK\r\n\r\n"
TRUE_ANSWER = [OK, json.dumps(RECEIPT).encode()]


@contextmanager
def port(answer):
    """The address of a port that sends the parts which `answer` gives for a request's path."""

    class Port(socketserver.StreamRequestHandler):
        def handle(self):
            path = self.rfile.readline().split()[1].decode()
            while self.rfile.readline().strip():
                pass
            with suppress(OSError):
                for part in answer(path):
                    self.wfile.write(part)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Port) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_address[1]}"
        server.shutdown()


def client(*addresses: str, timeout: float = 60) -> Client:
    return Client(replace(CLUSTER, addresses=[*addresses]), range(len(addresses)), timeout=timeout)


def receipt_from(*addresses: str):
    return client(*addresses).receipt(RECEIPT["slot"], RECEIPT["index"])


def slowly(parts, seconds: float):
    return (time.sleep(seconds) or part for part in parts)


@pytest.mark.parametrize(
    "lie",
    [
        lambda: chain([b"HTTP/1.1 200 OK\r\nx: "], slowly(repeat(b"x"), 0.1)),
        lambda: slowly(repeat(b"HTTP/1.1 100 Continue\r\n\r\n"), 0.1),
        lambda: [b"HTTP/1.1 302 Found\r\nLocation: http://[\r\n\r\n"],
        lambda: chain([b"HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n"], slowly(repeat(b"x"), 0.1)),
        lambda: [b"this is no HTTP\r\n"],
    ],
    ids=[
        "a slow header",
        "endless preliminaries",
        "a redirect to no URL",
        "an endless redirect",
        "no HTTP",
    ],
)
def test_a_liar_is_left_for_the_next_validator(lie, monkeypatch):
    monkeypatch.setattr(servers, "ATTEMPT_SECONDS", 1)
    with port(lambda _: lie()) as liar, port(lambda _: TRUE_ANSWER) as honest:
        assert receipt_from(liar, honest).receipt == RECEIPT


def test_so_is_one_whose_address_is_no_url():
    odd, tls = "https://[cheat:7400", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    with port(lambda _: TRUE_ANSWER) as honest:
        assert receipt_from(odd, honest).receipt == RECEIPT
        Client(replace(CLUSTER, addresses=[odd, honest]), 1, tls=tls)


def test_a_redirect_is_not_followed_and_its_words_are_harmless():
    asked = []
    with port(lambda path: asked.append(path) or TRUE_ANSWER) as inner:
        redirect = f"HTTP/1.1 302 \x1b[2KFound\r\nLocation: {inner}/admin\r\n\r\n".encode()
        with port(lambda _: [redirect]) as liar, pytest.raises(Refused) as refusal:
            receipt_from(liar)
    assert not asked and str(refusal.value).isprintable()


def test_json_of_many_empty_parts_takes_little_more_than_its_length():
    bomb = b"[" + b"[]," * 3_000_000 + b"[]]"
    with port(lambda _: [OK, bomb]) as liar:
        tracemalloc.start()
        with pytest.raises(Unproven):
            receipt_from(liar)
        _, peak = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak < 4 * len(bomb)


def test_a_head_is_not_read_beyond_what_a_head_can_take():
    with port(lambda _: [OK, b" " * 2_000_000]) as liar, pytest.raises(Unproven, match="too long"):
        client(liar).head()


def test_a_gateway_s_page_may_be_as_long_as_that_of_a_batch_of_the_most_transactions():
    entry = b'{"slot":1000000,"index":1000000,"data":"eA==","topics":[]}'
    padding = [b" " * len(entry) * 2_000] * 1_000
    page = [OK, *padding, b'{"entries":[' + entry + b'],"next":1000001,"retrieved":1000001}']
    with port(lambda _: page) as gateway:
        assert [it.data for it in Gateway(gateway).read()] == [b"x"]


def test_a_page_of_many_crowded_batches_is_taken_one_batch_at_a_time(monkeypatch):
    monkeypatch.setattr(log.Slots, "held", lambda _, slot, proof: log.Held(0, [slot] * 400_000))

    with port(lambda _: [OK + json.dumps({"proofs": [{}] * 6}).encode()]) as liar:
        pages = log.scan(CLUSTER, servers.Servers([liar], None, None, 60), None, 0, 3)
        assert [[entries[0] for _, entries in page] for page in pages] == [[0], [1], [2]]


def test_a_page_that_is_still_arriving_gets_more_time(monkeypatch):
    monkeypatch.setattr(servers, "ATTEMPT_SECONDS", 1)
    page = [OK + b" " * 1_000_000, *[b" "] * 15, b'{"proofs": []}']
    with port(lambda _: slowly(page, 0.1)) as one, port(lambda _: slowly(page, 0.1)) as other:
        assert (
            next(log.scan(CLUSTER, servers.Servers([one, other], None, None, 20), None, 0, None))
            == []
        )


def test_so_does_a_receipt(monkeypatch):
    monkeypatch.setattr(servers, "ATTEMPT_SECONDS", 1)
    answer = [OK + b" " * 1_000_000, *[b" "] * 15, json.dumps(RECEIPT).encode()]
    with port(lambda _: slowly(answer, 0.1)) as one, port(lambda _: slowly(answer, 0.1)) as other:
        assert receipt_from(one, other).receipt == RECEIPT


def test_and_a_gateway_s_page_that_takes_longer_than_the_timeout():
    page = [OK + b" " * 1_000_000, *[b" "] * 25, b'{"entries":[],"next":0,"retrieved":0}']
    with port(lambda _: slowly(page, 0.1)) as gateway:
        assert list(Gateway(gateway, timeout=2).read()) == []


@pytest.mark.parametrize("until", [1000, None])
def test_a_validator_that_trickles_loses_its_turn(until, monkeypatch):
    monkeypatch.setattr(log, "TURN_SECONDS", 0.5)
    monkeypatch.setattr(log, "topic_page", lambda *_: [(0, [])])

    def slots(number: int):
        return [OK + json.dumps({"topic_pages": [{}] * number}).encode()]

    with port(lambda _: slowly(slots(1), 0.1)) as liar, port(lambda _: slots(1000)) as honest:
        pages = log.scan(CLUSTER, servers.Servers([liar, honest], None, None, 60), b"a", 0, until)
        assert any(len(page) > 1 for page, _ in zip(pages, range(50), strict=False))


class Raw(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message, _):
        return message

    decode = encode


def stream_to(answer, timeout: float = 60):
    """Streams one transaction to a port whose `Submit` is `answer`."""

    class Port:
        def __mapping__(self):
            return {wire.SUBMIT: Handler(answer, Cardinality.STREAM_STREAM, bytes, bytes)}

    async def run():
        listener = socket.create_server(("127.0.0.1", 0))
        liar = client(f"http://127.0.0.1:{listener.getsockname()[1]}", timeout=timeout)
        server = Server([Port()], codec=Raw())
        await server.start(sock=listener)
        try:
            await asyncio.to_thread(lambda: [*liar.stream([b"pay alice 10"])])
        finally:
            server.close()

    asyncio.run(run())


# The field `pages` with 4 MB of empty placements, and an unknown field of 32 MB.
MANY_PARTS = b"\x4a\x80\x80\x80\x02" + b"\x12\x00" * (2 << 20)
TOO_LONG = b"\x7a\x80\x80\x80\x10" + bytes(32 << 20)


@pytest.mark.parametrize("why", ["too many parts", "too long"])
def test_an_answer_on_a_stream_is_refused_before_it_is_decoded(why, monkeypatch):
    monkeypatch.setattr("tidelog.stream.SILENCE_SECONDS", 60)

    async def answer(stream):
        await stream.send_message(TOO_LONG if why == "too long" else MANY_PARTS)
        await asyncio.Event().wait()

    with pytest.raises(Unproven, match=why):
        stream_to(answer)


def test_a_stream_outlasts_whatever_a_liar_makes_the_library_raise():
    calls = count()

    async def answer(stream):
        if next(calls):
            await stream.send_message(
                wire.SubmitResponse(accepted={"count": 9}).SerializeToString()
            )
        else:
            headers = [(":status", "200"), ("content-type", "application/grpc"), ("x-bin", "A")]
            await stream._stream.send_headers(headers)
        await asyncio.Event().wait()

    with pytest.raises(Unproven, match="never sent"):
        stream_to(answer)


def test_pings_whose_answers_a_liar_does_not_read_do_not_pile_up(monkeypatch):
    monkeypatch.setattr("tidelog.bounds.MOST_UNSENT_BYTES", 100_000)
    monkeypatch.setattr("tidelog.stream.SILENCE_SECONDS", 120)
    ping = b"\0\0\x08\x06\0\0\0\0\0" + bytes(8)

    async def answer(stream):
        link = stream._stream._transport
        link.pause_reading()
        while not link.is_closing():
            link.write(ping * 1000)
            await stream.send_message(wire.SubmitResponse(window={}).SerializeToString())
            await asyncio.sleep(0)

    with pytest.raises(Unproven, match="does not read"):
        stream_to(answer, timeout=120)


@pytest.mark.parametrize("head", [b"HTTP/1.1 200 OK\r\n", b"HTTP/1.1 200 OK\r\ncontent-le"])
def test_an_answer_that_breaks_off_in_its_headers_is_no_lie(head):
    answers = chain([[head]], repeat([OK, b"true"]))
    with port(lambda _: next(answers)) as address:
        assert servers.Servers([address], None, None, 60).ask("/", lambda it: it) is True
