"""`hog PORT PEER_PORT CERTIFICATE` ties up all it can at a validator's two ports, for a while.

Some of its callers are strangers, and some are the listed client "hog". Nothing that they send is a
whole transaction, so none of it may get into the log.
"""

import resource
import socket
import sys
import time
from contextlib import ExitStack, suppress

from promises import wire

# Not the address of the good clients, as if on another machine.
SOURCE = "127.0.0.2"
ROUNDS, HOLD_SECONDS = 100, 5
TOKEN = "hog"


def main(port: int, peer_port: int, certificate: str):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    log, page = "/v1/log?from=0&limit=100000", "/openapi.json"
    upload = f"POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {TOKEN}"
    upload += "\r\ncontent-length: 1000000\r\n\r\n" + "x" * 100_000
    # How many connections, to which port, in which protocol, and all that is sent on each.
    calls = [
        (4, port, "h2", _stalled_streams(log, 32, TOKEN)),
        (300, port, "http/1.1", upload.encode()),
        (4, port, "h2", _stalled_streams(log, 250, TOKEN)),
        (1100, port, None, b""),
        (64, port, "h2", _stalled_streams(page, 250, token=None)),
        (500, peer_port, None, b""),
        (500, peer_port, None, b"\x16\x03\x01\x40\x00 the start of a TLS record"),
    ]
    for _ in range(ROUNDS):
        with ExitStack() as held:
            for count, to, protocol, data in calls:
                for _ in range(count):
                    # The validator may be down, and may close whatever it likes.
                    with suppress(OSError):
                        it = socket.create_connection(("127.0.0.1", to), 0.5, (SOURCE, 0))
                        if protocol:
                            context = wire.tls(certificate, protocol)
                            it = context.wrap_socket(it, server_hostname="127.0.0.1")
                        held.enter_context(it).sendall(data)
            time.sleep(HOLD_SECONDS)


def _stalled_streams(path: str, count: int, token: str | None) -> bytes:
    """HTTP/2 requests with a flow-control window of 0, so that no answer can leave."""
    headers = {":method": "GET", ":scheme": "https", ":authority": "localhost", ":path": path}
    block = wire.header_block(headers | ({"authorization": f"Bearer {token}"} if token else {}))
    frames = [wire.frame(wire.SETTINGS, 0, 0, wire.INITIAL_WINDOW.to_bytes(2) + bytes(4))]
    frames += [wire.frame(wire.SETTINGS, wire.ACK, 0, b"")]
    flags = wire.END_STREAM | wire.END_HEADERS
    frames += [wire.frame(wire.HEADERS, flags, 2 * it + 1, block) for it in range(count)]
    return wire.PREFACE + b"".join(frames)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
