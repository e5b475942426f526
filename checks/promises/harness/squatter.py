"""`squatter PORT COUNT TEXT` holds sockets, sends TEXT on each, and replaces closed ones."""

import resource
import selectors
import socket
import sys
import time

LONGEST_SECONDS = 90


def main(port: int, count: int, text: bytes):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    held, end = selectors.DefaultSelector(), time.monotonic() + LONGEST_SECONDS
    while time.monotonic() < end:
        for _ in range(min(50, count - len(held.get_map()))):
            new = socket.socket()
            new.setblocking(bool(text))
            if new.connect_ex(("127.0.0.1", port)) == 0 and text:
                new.send(text)
            held.register(new, selectors.EVENT_READ)
        time.sleep(0.02)
        for key, _ in held.select(0):
            held.unregister(key.fileobj).fileobj.close()


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].encode())
