"""Strangers that hold a port's connections, and the timing of a client beside them."""

import sys
import time
from contextlib import contextmanager

# The limit of N16 and N36, in seconds.
SAVED_WITHIN = 3
UPLOAD = (
    "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
    "Idempotency-Key: s\r\nContent-Length: 1000000\r\n\r\n"
)


@contextmanager
def squatting(world, port, count, token=None):
    """Holds idle sockets. With a token, each begins an upload and sends no body."""
    name, text = f"squatter-{port}-{count}", UPLOAD.format(token=token) if token else ""
    program = sys.executable, "-m", "promises.harness.squatter"
    world.spawn(name, *program, port, 0 if world.calm else count, text)
    yield
    world.kill(name)


def beside(world, promises, lane, seconds, request, exposed, spared):
    """Twice a second, times `request(server, name, lane)` where the nuisance is, and elsewhere."""
    control, threads = f"control for {lane}", []

    def timed(world, _, *arguments):
        request(*arguments)

    for _ in range(2 * seconds):
        threads.append(world.go(timed, exposed, f"n{len(world.threads)}", lane))
        threads.append(world.go(timed, spared, f"n{len(world.threads)}", control))
        time.sleep(0.5)
    for it in threads:
        it.join()
    world.note("compare", promises=promises, lane=lane, control=control, limit=SAVED_WITHIN)
