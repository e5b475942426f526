"""Reading verified slots over HTTP."""

import time
from collections.abc import Callable, Iterator
from copy import copy
from functools import partial
from typing import Any
from urllib.parse import urlencode

from .cluster import Cluster
from .proofs import Held
from .reads import Slots
from .servers import PAUSE_SECONDS, Servers
from .topics import topic_page
from .untrusted import as_list

# An idle log looks the same as a validator that withholds it, so after this a reader asks the next.
IDLE_SECONDS = 5
# A liar could draw a read out with one true slot every few seconds. So after this another validator
# gets a turn, and keeps it if it has the next slot.
TURN_SECONDS = 10
# A page is cut after the batch that takes it past this many entries, as an honest one is by then. A liar's
# could hold many true batches of tiny transactions, each of which takes 30 times its bytes in memory.
PAGE_ENTRIES = 200_000

# The entries of each slot from the first up to before the second, or for ever, some slots at a time.
# While a scan that goes on for ever waits at the end of the log, it yields no slots.
Scan = Callable[[int, int | None], Iterator[list[Held]]]


def scan(
    cluster: Cluster, servers: Servers, topic: bytes | None, slot: int, until: int | None
) -> Iterator[list[Held]]:
    """A `Scan` of verified slots, of one `topic` or of everything."""

    def verified(first: int, answer: Any) -> list[Held]:
        found: list[Held] = []
        if topic is None:
            slots, count = Slots(cluster), 0
            for slot, proof in enumerate(as_list(answer["proofs"]), first):
                found.append(slots.held(slot, proof))
                if (count := count + len(found[-1].entries)) > PAGE_ENTRIES:
                    break
            return found
        for page in as_list(answer["topic_pages"]):
            found += topic_page(cluster, first + len(found), topic, page)
        return found

    # Its moves from one validator to the next must not take the client's submissions along.
    servers = copy(servers)
    moved = changed = turned = time.monotonic()
    is_idle = False
    while until is None or slot < until:
        before = servers.choose({})
        if is_turn := time.monotonic() > turned + TURN_SECONDS:
            servers.turn_to_any_other()
            turned = time.monotonic()
        elif is_idle:
            servers.leave(before)
            changed = time.monotonic()
        asked = servers.choose({})
        query = {"from": slot, "proofs": "true"} | ({} if topic is None else {"topic": topic})
        path = f"/v1/log?{urlencode(query)}"
        # The slots before `until` exist, so one that has had none of them for a while has failed.
        fallback = None if is_idle and until is not None else before
        page = servers.ask(path, partial(verified, slot), large=True, fallback=fallback)
        if is_turn and not page:
            servers.turn_to(before)
        if is_turn and servers.choose({}) != asked:
            # The time that another has wasted is not taken from this one's turn.
            turned = time.monotonic()
        # A turn that brought nothing is not held against the one from before.
        may_leave = is_idle or not is_turn
        is_idle = not page and may_leave and time.monotonic() > changed + IDLE_SECONDS
        if page:
            yield page if until is None else page[: until - slot]
            slot += len(page)
            moved = changed = time.monotonic()
            continue
        if until is None:
            yield []
        elif time.monotonic() > moved + servers.timeout:
            raise TimeoutError(f"no validator has served slot {slot} in {servers.timeout} s")
        time.sleep(PAUSE_SECONDS)
