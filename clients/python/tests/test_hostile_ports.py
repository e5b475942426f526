"""A port that abuses HTTP or gRPC itself neither holds a client, nor fills it, nor steers it."""

import asyncio
import ssl
from itertools import chain, count, repeat

import pytest
from conftest import client_of, cluster_at
from grpclib import Status
from ports import denying_port, grpc_port, http_port, saying, slowly

from tidelog import Client, Refused, Unproven

LIES = [
    lambda _: chain([b"HTTP/1.1 200 OK\r\nx: "], slowly(repeat(b"x"), 0.1)),
    lambda _: slowly(repeat(b"HTTP/1.1 100 Continue\r\n\r\n"), 0.1),
    lambda _: [b"HTTP/1.1 302 Found\r\nLocation: http://[\r\n\r\n"],
    lambda _: [b"this is no HTTP\r\n"],
    # HTTP/2's empty settings, for ever.
    lambda _: slowly(repeat(b"\0\0\0\4\0\0\0\0\0"), 0.1),
]
# Answers to `Submit`: a window, 4 MB of empty placements, 32 MB of nothing, and an empty proof.
WINDOW = b"\x42\x03\x08\xff\x7f"
MANY_PARTS = b"\x4a\x80\x80\x80\x02" + b"\x12\x00" * (2 << 20)
TOO_LONG = b"\x7a\x80\x80\x80\x10" + bytes(32 << 20)
NO_PROOF = b"\x4a\x00"


def test_a_liar_is_left_for_the_next_validator_and_so_is_an_address_that_is_no_url(cluster):
    saved = Client(cluster).submit(b"pay alice 10")
    assert saved.entry in Client(cluster).follow(saved.slot)

    def gets_past(liar):
        client = client_of(liar, cluster.addresses[0], cluster=cluster)
        return client.receipt(saved.slot, saved.index).entry == saved.entry

    for lie in LIES:
        with http_port(lie) as liar:
            assert gets_past(liar)
    assert gets_past("https://[cheat:7400")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    Client(cluster_at("https://[cheat:7400", cluster.addresses[0]), 1, tls=tls)


@pytest.mark.parametrize(
    ("status", "number"), [(Status.UNAUTHENTICATED, 401), (Status.PERMISSION_DENIED, 403)]
)
@pytest.mark.parametrize(
    "call",
    [
        lambda it: it.submit(b"x"),
        lambda it: [*it.stream([b"x"])],
        lambda it: it.head(),
        lambda it: it.receipt(0, 0),
        lambda it: next(it.follow()),
        lambda it: next(it.entries(topic="a")),
    ],
)
def test_a_denial_has_the_status_of_http_and_its_words_are_harmless(call, status, number):
    with denying_port([], status=status, words="\x1b[2Kno") as port, pytest.raises(Refused) as no:
        call(client_of(port))
    assert no.value.status == number and str(no.value).isprintable()


def test_a_validator_that_only_votes_refuses_a_read():
    with denying_port([], status=Status.FAILED_PRECONDITION) as port:
        with pytest.raises(Refused, match="421"):
            next(client_of(port).follow())


@pytest.mark.parametrize("why", ["too many parts", "too large"])
def test_an_answer_on_a_stream_is_refused_before_it_is_decoded(why):
    with saying(TOO_LONG if why == "too large" else MANY_PARTS) as liar:
        with pytest.raises(TimeoutError, match=why):
            client_of(liar, timeout=5).submit(b"x")


@pytest.mark.parametrize("status", ["200", "302", "404", "408", "410", "500", "502", "522"])
def test_calls_outlast_odd_headers_and_the_errors_of_a_proxy(status):
    async def answer(call):
        if next(calls):
            return await call.send_message(NO_PROOF)
        await call._stream.send_headers([(":status", status), ("x-bin", "A")], end_stream=True)
        await asyncio.Event().wait()

    for call in lambda it: it.submit(b"x"), lambda it: it.receipt(0, 0):
        calls = count()
        with grpc_port(answer) as port, pytest.raises(Unproven):
            call(client_of(port))
