"""What the validators must do in time, after a fault. Each miss goes into the record."""

import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from tidelog import verify
from tidelog.reads import Slots

import database
from firms import TABLES, Firms
from gateways import OUTBOXES, PINNED, SHARED, outbox_of
from payers import Payers
from port import GatewayPort, Port
from record import Pen, id_of
from validators import Validators

# How long the log may take to go on, or a validator to come back.
TIMEOUT_S = 90
BURST = 10_000


class Expectations:
    def __init__(self, validators: Validators, firms: Firms, pen: Pen):
        self.it, self.firms, self.pen = validators, firms, pen
        self.n, self.f = validators.n, (validators.n - 1) // 3
        self.all = list(range(self.n))
        self.ports = [Port(validators.folder, node) for node in self.all]

    def some(self, count: int) -> list[int]:
        return random.sample([node for node in self.all if node not in self.it.liars], count)

    def until(self, node: int, wrong: str, condition):
        deadline = time.time() + TIMEOUT_S
        while not condition(self.ports[node]):
            if time.time() > deadline:
                return self.pen.note("failed", node=node, why=f"{wrong} after {TIMEOUT_S} s")
            time.sleep(0.2)

    def until_whole(self, but: list[int] = ()):
        for node in set(self.all) - set(but) - self.it.liars:
            self.until(node, "it is not a full member", is_whole)
            # One that is late has failed the run. But it still counts among the f, and the next
            # fault on top of it would make the rest of the record meaningless.
            deadline = time.time() + 10 * TIMEOUT_S
            while not is_whole(self.ports[node]) and time.time() < deadline:
                time.sleep(1)
        self.goes_on_without(but, seconds=1)

    def goes_on_without(self, nodes: list[int], seconds: float = 4):
        """Lets some time pass, and then each of the others must save something new."""

        def saves(port):
            transaction = os.urandom(100)
            self.pen.note("sent", node=node, ids=[id_of(transaction)], insists=False)
            return port.ask("/v1/transactions", transaction)[0] == 200

        time.sleep(seconds)
        for node in set(self.all) - set(nodes) - self.it.liars:
            self.until(node, "it saves nothing", saves)

    def proves_alone(self, reader: int, writer: int):
        """What `writer` saves now, `reader` must prove by a read and by a page receipt."""
        transaction, saved = os.urandom(100), {}

        def saves(port):
            self.pen.note("sent", node=writer, ids=[id_of(transaction)], insists=False)
            saved.update(port.ask("/v1/transactions", transaction)[1])
            return "receipt" in saved

        def proves(port):
            entry = slot, index, _ = saved["slot"], saved["index"], transaction
            proofs = port.ask(f"/v1/log?from={slot}&limit=1&proofs=true")[1].get("proofs")
            status, receipt = port.ask(f"/v1/receipts/{slot}/{index}")
            if not proofs or status != 200:
                return False
            read = Slots(port.cluster).entries(slot, proofs[0])
            return entry in read and verify(port.cluster, receipt) == entry

        self.until(writer, "it saves nothing", saves)
        if "receipt" in saved:
            self.until(reader, "it proves nothing without other readers", proves)

    def gateways_go_on(self):
        """Each that may fail over must save a new payment and then show it to a payee who polls,
        though it has faults of its own. So must the exporters reach the present."""
        with ThreadPoolExecutor(len(OUTBOXES) + len(TABLES)) as threads:
            exports = threads.map(self._export_goes_on, TABLES)
            [*threads.map(self._gateway_goes_on, set(sum(OUTBOXES, [])) - {PINNED}), *exports]

    def _export_goes_on(self, table: str):
        ports = [Port(self.it.folder, node, timeout_s=2) for node in {*self.all} - self.it.liars]
        end = max(port.ask("/v1/status")[1].get("retrieved", 0) for port in ports)
        deadline, reached = time.time() + TIMEOUT_S, 0
        while (reached := max(reached, (database.rows(table, 0, 0) or {}).get("next", 0))) < end:
            if time.time() > deadline:
                why = f"it has {reached} slots, {TIMEOUT_S} s after the log had {end}"
                return self.pen.note("missed", who=table, why=why)
            time.sleep(0.5)

    def backlog_goes(self, fault):
        """`fault` strikes while gateway 0 has a burst of payments under way. It is given a way to
        restart the gateway, which meets no other fault meanwhile."""
        payers, port = Payers(self.it.folder, 0, self.pen, None), GatewayPort(self.it.folder, 0)
        name = f"burst{os.urandom(8).hex()}"
        unanswered = dict.fromkeys(payers.announce(f"{name}-{it}") for it in range(BURST))

        def pay():
            deadline = time.time() + TIMEOUT_S
            while unanswered and time.time() < deadline:
                payers.send(port, "Pay", unanswered, timeout_s=deadline - time.time())

        with self.firms.spared("gateway-0") as restart, ThreadPoolExecutor() as threads:
            paying = threads.submit(pay)
            while len(unanswered) == BURST and not paying.done():
                time.sleep(0.001)
            fault(restart)
            struck, waiting = time.time(), len(unanswered)
            paying.result()
        told = dict(waiting=waiting, left=len(unanswered), seconds=time.time() - struck)
        self.pen.note("backlog", who=port.name, **told)

    def take_on(self, gateway: int, count: int) -> list[str]:
        """New keys of the shared outbox, which that gateway has called pending."""
        payers = Payers(self.it.folder, SHARED, self.pen, None)
        hasty, port = (GatewayPort(self.it.folder, gateway) for _ in range(2))
        hasty.patience_s, deadline = 0.05, time.time() + TIMEOUT_S
        keys = [payers.announce(f"left{os.urandom(8).hex()}-0") for _ in range(count)]
        for key in keys:
            while payers.get(port, key) in (None, "unknown") and time.time() < deadline:
                payers.post(hasty, key)
        return keys

    def finishes(self, gateway: int, keys: list[str]):
        """That gateway must finish these keys of the shared outbox, though it is only asked about them."""
        payers = Payers(self.it.folder, SHARED, self.pen, None)
        port, began, left = GatewayPort(self.it.folder, gateway), time.time(), keys
        while left and time.time() < began + TIMEOUT_S:
            time.sleep(0.2)
            left = [key for key in left if payers.get(port, key) not in ("saved", "expired")]
        told = dict(waiting=len(keys), left=len(left), seconds=time.time() - began)
        self.pen.note("backlog", who=port.name, **told)

    def _gateway_goes_on(self, number: int):
        port, deadline = GatewayPort(self.it.folder, number), time.time() + TIMEOUT_S
        payers, state = Payers(self.it.folder, outbox_of(number), self.pen, None), "expired"
        while state != "saved" and time.time() < deadline:
            if state == "expired":
                key = payers.announce(f"probe{os.urandom(8).hex()}-0")
            time.sleep(0.2)
            state = payers.post(port, key)
        if state == "saved":
            slot, deadline = json.loads(port.body)["slot"], time.time() + TIMEOUT_S
            while time.time() < deadline:
                if port.ask(f"/v1/log?from={slot}&topic=bob")[1].get("next", 0) > slot:
                    return self.pen.note("failed_over", gateway=number)
                time.sleep(0.2)
        why = f"it {'shows' if state == 'saved' else 'saves'} nothing new in {TIMEOUT_S} s"
        self.pen.note("missed", who=port.name, why=why)


def is_whole(port: Port) -> bool:
    status = port.ask("/v1/status")[1]
    return status.get("state") == "voting" and not status["unrestored_slots"]


def is_in(state: str):
    return lambda port: port.ask("/v1/status")[1].get("state") == state


def says(words: str):
    return lambda port: words in port.ask("/v1/status")[1].get("detail", "")


def status_code(port: Port) -> int:
    return port.ask("/v1/status")[0]
