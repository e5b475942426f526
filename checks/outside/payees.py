"""Readers of gateways and of the exporters' tables. They note what they are shown, and no more."""

import random
import time
from base64 import b64decode
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import grpc

import database
from firms import GATEWAYS, TABLES
from payers import PAUSE_S, TOPICS
from port import GatewayPort
from record import Pen, fingerprint, id_of, line_of

SLOTS_AT_ONCE = 2000


class Payees:
    def __init__(self, folder: Path, pen: Pen, running):
        self.folder, self.pen, self.running = folder, pen, running
        self.head = 0

    def jobs(self) -> list:
        jobs = [self.dip_in, self.dip_in, self.read_current, self.read_current]
        jobs += [lambda topic=it: self.follow(topic, self.poll) for it in ("bob", "carol", None)]
        jobs += [lambda topic=it: self.follow(topic, self.stream) for it in ("bob", "nobody", None)]
        return jobs + [lambda table=it: self.consume(table) for it in TABLES]

    def ports(self) -> list[GatewayPort]:
        return [GatewayPort(self.folder, number, timeout_s=5) for number in range(GATEWAYS)]

    def note(self, who: str, entries: list, **page):
        """`entries` are the slot of each, and its line."""
        lines = defaultdict(list)
        for slot, line in entries:
            lines[slot].append(line)
        slots = {slot: fingerprint(it) for slot, it in lines.items()}
        in_order = all(one[0] <= other[0] for one, other in pairwise(entries))
        self.pen.note("shown", who=who, slots=slots, in_order=in_order, **page)

    def follow(self, topic: str | None, read):
        """Stays with a gateway for a while, or until it fails, and resumes at any other."""
        ports, first, end = self.ports(), 0, None
        while end is None or first < end:
            if not self.running.may_wait():
                why = f"it has not got {topic or 'the log'} beyond slot {first}"
                return self.pen.note("missed", who="a payee", why=why)
            leave = time.time() + random.uniform(0, 5)
            for next in read(random.choice(ports), topic, first):
                first, self.head = next, max(self.head, next)
                if time.time() > leave:
                    break
            if self.running.stop.is_set():
                end = end or self.head
            time.sleep(PAUSE_S)

    def poll(self, port: GatewayPort, topic: str | None, first: int):
        while (
            first := self.read(port, topic, first, random.choice([1, 30, 5000, 5000]))
        ) is not None:
            yield first
            time.sleep(PAUSE_S / 2)

    def stream(self, port: GatewayPort, topic: str | None, first: int):
        asked = time.time()
        request = port.messages.ReadRequest(**{"from": first}, topic=topic, follow=True)
        with port.stub() as stub:
            try:
                for page in stub.Read(request, timeout=10):
                    entries = [
                        (it.slot, line_of(it.index, id_of(it.data), list(it.topics)))
                        for it in page.entries
                    ]
                    told = dict(asked=asked, first=first, next=page.next, covers=None)
                    self.note(port.name, entries, topic=topic, **told)
                    yield (first := page.next)
            except grpc.RpcError:
                return

    def dip_in(self):
        """Starts anywhere, where later copies of earlier payments must still be passed over."""
        ports = self.ports()
        while not self.running.stop.wait(5 * PAUSE_S):
            first = random.randint(max(0, self.head - random.choice([300, 3000])), self.head)
            self.read(random.choice(ports), random.choice([None, *TOPICS * 3]), first, limit=100)

    def read_current(self):
        ports, first, topic = self.ports(), 0, random.choice(TOPICS)
        while not self.running.stop.wait(2 * PAUSE_S):
            first = self.read(random.choice(ports), topic, first, 5000, current=True) or first

    def read_impatiently(self, first: int, end: int, timeout_s: float):
        """Hangs up after a second, which is sooner than the gateway can look back far."""
        port, deadline = GatewayPort(self.folder, 0, timeout_s=1), time.time() + timeout_s
        while first < end:
            if time.time() > deadline:
                return self.pen.note("missed", who="an impatient payee", why=f"it stays at {first}")
            first = self.read(port, "bob", first, limit=5000) or first
            time.sleep(PAUSE_S)

    def read(self, port: GatewayPort, topic, first: int, limit: int, current=False) -> int | None:
        asked, query = time.time(), f"from={first}&limit={limit}&current={current}".lower()
        status, page = port.ask(f"/v1/log?{query}" + (f"&topic={topic}" if topic else ""))
        if status != 200:
            return None
        entries = [
            (it["slot"], line_of(it["index"], id_of(b64decode(it["data"])), it["topics"]))
            for it in page["entries"]
        ]
        # A page that is not full must itself reach as far as a current read has to.
        covers = page["next" if len(entries) < limit else "retrieved"] if current else None
        told = dict(asked=asked, first=first, next=page["next"], covers=covers)
        self.note(port.name, entries, topic=topic, **told)
        return page["next"]

    def consume(self, table: str):
        """Reads the newest rows as they appear, and in the end waits for the exporters."""
        first, end = 0, None
        while end is None or first < end:
            if not self.running.may_wait():
                return self.pen.note("missed", who=table, why=f"it ends at slot {first}")
            time.sleep(3 * PAUSE_S)
            first = self.read_table(table, TABLES[table], first) or first
            if self.running.stop.is_set():
                end = end or self.head

    def read_table(self, table: str, topic: str | None, first: int, asked=None) -> int | None:
        """With `asked`, the table is claimed to hold all that was saved before then."""
        if not (found := database.rows(table, first, first + SLOTS_AT_ONCE)):
            return None

        def line(index, data, key, topics, expiry):
            topics = [it.removeprefix("\\x") for it in topics or []]
            return line_of(index, data, key and [key.removeprefix("\\x"), topics, expiry])

        entries = [(slot, line(*row)) for slot, *row in found["rows"]]
        next = min(found["next"], first + SLOTS_AT_ONCE)
        told = dict(asked=asked, first=max(first, found["first"]), next=next)
        self.note(table, entries, topic=topic, covers=asked and found["next"], **told)
        return next

    def read_whole_table(self, table: str, topic: str | None, asked=None):
        first = 0
        while (next := self.read_table(table, topic, first, asked)) != first:
            if next is None:
                return self.pen.note("missed", who=table, why="it cannot be read in the end")
            first = next
