"""HTTP, and just enough of HTTP/2 and protobuf for one gRPC stream.

A library would not let a client stall a stream, or send what is malformed.
"""

import http.client
import json
import queue
import select
import socket
import ssl
import struct
import threading
from contextlib import suppress
from functools import cache

# HTTP/2's kinds of frame, its flags, and the one setting that matters here (RFC 9113).
DATA, HEADERS, RESET, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 3, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW = 4
FIRST_WINDOW, LARGEST_WINDOW, LARGEST_FRAME = 65535, 2**31 - 1, 16384
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

# For each port that serves TLS, the file of its certificate.
CERTIFICATES = {}


@cache
def tls(certificate, protocol: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=certificate)
    context.set_alpn_protocols([protocol])
    return context


def connect(port: int, timeout: float) -> http.client.HTTPConnection:
    if port not in CERTIFICATES:
        return http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    context = tls(CERTIFICATES[port], "http/1.1")
    return http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=context)


def call(port, path, body=None, headers=(), timeout=20, method=None):
    """The status and the body. The status is 0 if no answer came."""
    connection = connect(port, timeout)
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, body, dict(headers))
        answer = connection.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def get(port, path, **options):
    status, body = call(port, path, **options)
    return json.loads(body) if status == 200 else None


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out) + bytes([number])


def field(tag, value):
    if isinstance(value, int):
        return bytes([tag << 3]) + varint(value)
    return bytes([tag << 3 | 2]) + varint(len(value)) + value


def fields(message):
    """The (tag, value) pairs of a message. Tags must be below 16, and values varints or bytes."""
    at, out = 0, []
    while at < len(message):
        key, number, shift = message[at], 0, 0
        while True:
            at += 1
            number |= (message[at] & 127) << shift
            shift += 7
            if message[at] < 128:
                break
        at += 1
        if key & 7 == 2:
            number, at = message[at : at + number], at + number
        out.append((key >> 3, number))
    return out


def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3) + struct.pack(">BBI", kind, flags, stream) + payload


def header_block(headers: dict) -> bytes:
    """Literals, as in RFC 7541, 6.2.2. Each must be shorter than 127 bytes."""
    return "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in headers.items()).encode()


def _duplex(port: int) -> socket.socket:
    """A socket that one thread may read while another writes, which one with TLS does not allow."""
    far = socket.create_connection(("127.0.0.1", port), 5)
    far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if port not in CERTIFICATES:
        far.settimeout(None)
        return far
    far = tls(CERTIFICATES[port], "h2").wrap_socket(far, server_hostname="127.0.0.1")
    near, given = socket.socketpair()
    threading.Thread(target=_shuttle, args=[near, far], daemon=True).start()
    return given


def _shuttle(near, far):
    """Passes bytes both ways until either side ends. TLS may hold some back, so it also polls."""
    owed = {near: b"", far: b""}
    with near, far, suppress(OSError):
        for it in owed:
            it.setblocking(False)
        while True:
            sources = [one for one, other in ((near, far), (far, near)) if not owed[other]]
            waits = select.poll()
            for it in owed:
                waits.register(
                    it, select.POLLIN * (it in sources) | select.POLLOUT * bool(owed[it])
                )
            waits.poll(100)
            for source, sink in (near, far), (far, near):
                with suppress(BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    owed[sink] = owed[sink] or source.recv(65536)
                    if not owed[sink]:
                        return
                    owed[sink] = owed[sink][sink.send(owed[sink]) :]


class Stream:
    """One gRPC call on a connection of its own. `answers` gets each message, and then None."""

    def __init__(self, port, path, token=None):
        self.socket = _duplex(port)
        self.answers, self.is_open = queue.Queue(), True
        # What may be sent on the connection, and on the stream.
        self.room, self.initial = [FIRST_WINDOW, FIRST_WINDOW], FIRST_WINDOW
        self.changed, self.writing = threading.Condition(), threading.Lock()
        headers = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "localhost"}
        headers |= {"content-type": "application/grpc", "te": "trailers"}
        headers |= {"authorization": f"Bearer {token}"} if token else {}
        self.socket.sendall(PREFACE)
        self._frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW, LARGEST_WINDOW))
        self._frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", LARGEST_WINDOW - FIRST_WINDOW))
        self._frame(HEADERS, END_HEADERS, 1, header_block(headers))
        threading.Thread(target=self._listen, daemon=True).start()

    def _frame(self, kind, flags, stream, payload):
        with self.writing:
            self.socket.sendall(frame(kind, flags, stream, payload))

    def end(self):
        """Says that no more will be sent."""
        self._frame(DATA, END_STREAM, 1, b"")

    def stall(self):
        """From now on the server may send no data."""
        self._frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW, 0))

    def send(self, message):
        rest = memoryview(struct.pack(">BI", 0, len(message)) + message)
        while rest:
            with self.changed:
                self.changed.wait_for(lambda: min(self.room) > 0 or not self.is_open)
                if not self.is_open:
                    raise ConnectionError
                size = min(*self.room, LARGEST_FRAME, len(rest))
                self.room = [it - size for it in self.room]
            self._frame(DATA, 0, 1, bytes(rest[:size]))
            rest = rest[size:]

    def _listen(self):
        held = bytearray()
        with suppress(OSError), self.socket.makefile("rb") as source:
            while len(head := source.read(9)) == 9:
                kind, flags, stream = struct.unpack(">BBI", head[3:])
                payload = source.read(int.from_bytes(head[:3], "big"))
                if kind == DATA:
                    held += payload
                    while len(held) >= (end := 5 + int.from_bytes(held[1:5], "big")):
                        self.answers.put(bytes(held[5:end]))
                        del held[:end]
                if kind == RESET or kind in (DATA, HEADERS) and flags & END_STREAM:
                    break
                self._adjust_room(kind, stream, payload)
                if kind in (SETTINGS, PING) and not flags & ACK:
                    self._frame(kind, ACK, 0, payload if kind == PING else b"")
        self.close()
        self.socket.close()
        self.answers.put(None)

    def _adjust_room(self, kind, stream, payload):
        with self.changed:
            if kind == WINDOW_UPDATE:
                self.room[stream] += int.from_bytes(payload, "big")
            elif kind == SETTINGS:
                initial = dict(struct.iter_unpack(">HI", payload)).get(INITIAL_WINDOW, self.initial)
                self.room[1], self.initial = self.room[1] + initial - self.initial, initial
            self.changed.notify_all()

    def close(self):
        with self.changed:
            self.is_open = False
            self.changed.notify_all()
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
