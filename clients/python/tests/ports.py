"""Ports on loopback that stand in for a validator, a gateway, or the link to one."""

import asyncio
import socket
import socketserver
import ssl
import threading
import time
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

from grpclib import GRPCError, Status
from grpclib.const import Cardinality, Handler
from grpclib.encoding.base import CodecBase
from grpclib.server import Server

OK = b"HTTP/1.1 200 OK\r\n\r\n"
METHODS = "Submit", "GetHead", "Read", "GetReceipt"


@contextmanager
def tcp_port(handle):
    """The address of a port that calls `handle` with each connection."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), lambda it, *_: handle(it)) as server:
        server.daemon_threads, server.handle_error = True, lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def http_port(answer):
    """It sends the parts which `answer` gives for a request's path."""

    def handle(link):
        with link.makefile("rb") as request:
            path, length = request.readline().split()[1].decode(), 0
            while line := request.readline().strip().lower():
                length += int(line[15:]) if line.startswith(b"content-length:") else 0
            request.read(length)
        for part in answer(path):
            link.sendall(part)

    return tcp_port(handle)


def hung_port(reached: threading.Event | None = None):
    """It takes connections, and never sends a byte."""

    def handle(link):
        while link.recv(1 << 16):
            if reached:
                reached.set()

    return tcp_port(handle)


def thin_link(address: str, bytes_per_second: float, upward: float = 1e9):
    """It leads to `address`, whose answers come no faster than that. `upward` limits the requests."""

    def copy(source, sink, rate):
        with suppress(OSError):
            while part := source.recv(1000):
                sink.sendall(part)
                time.sleep(len(part) / rate)
            sink.shutdown(socket.SHUT_RDWR)

    def handle(near):
        with socket.create_connection(("127.0.0.1", urlsplit(address).port)) as far:
            threading.Thread(target=copy, args=[near, far, upward], daemon=True).start()
            copy(far, near, bytes_per_second)

    return tcp_port(handle)


class Raw(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message, _):
        return message

    decode = encode


@contextmanager
def grpc_port(answer, tls: ssl.SSLContext | None = None):
    """It serves every call with `answer`, in raw bytes."""
    handler, started = Handler(answer, Cardinality.STREAM_STREAM, bytes, bytes), Future()
    listener = socket.create_server(("127.0.0.1", 0))

    class Service:
        def __mapping__(self):
            return {f"/tidelog.v1.Tidelog/{it}": handler for it in METHODS}

    async def serve():
        server, done = Server([Service()], codec=Raw()), asyncio.Event()
        await server.start(sock=listener, ssl=tls)
        started.set_result((asyncio.get_running_loop(), done))
        await done.wait()
        server.close()

    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    loop, done = started.result()
    try:
        yield f"{'https' if tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}"
    finally:
        loop.call_soon_threadsafe(done.set)


def denying_port(shown: list, tls=None, status=Status.UNAUTHENTICATED, words="go away"):
    """It notes the token of each call."""

    async def deny(call):
        shown.append(call.metadata.get("authorization"))
        raise GRPCError(status, words)

    return grpc_port(deny, tls)


def saying(*messages: bytes):
    """It answers every call with `messages`, and then keeps it open."""

    async def say(call):
        for message in messages:
            await call.send_message(message)
        await asyncio.Event().wait()

    return grpc_port(say)


def slowly(parts, seconds: float):
    return (time.sleep(seconds) or part for part in parts)
