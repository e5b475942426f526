"""What the validators must do in time, after a fault. Each miss goes into the record."""

import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from tidelog import verify
from tidelog.reads import Slots

from firms import GATEWAYS, PINNED
from payers import Payers
from port import GatewayPort, Port
from record import Pen, id_of
from validators import Validators

# How long the log may take to go on, or a validator to come back.
TIMEOUT_S = 90


class Expectations:
    def __init__(self, validators: Validators, pen: Pen):
        self.it, self.pen = validators, pen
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
        def whole(port):
            status = port.ask("/v1/status")[1]
            return status.get("state") == "voting" and not status["unrestored_slots"]

        for node in set(self.all) - set(but) - self.it.liars:
            self.until(node, "it is not a full member", whole)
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
        though it has faults of its own."""
        with ThreadPoolExecutor() as threads:
            list(threads.map(self._gateway_goes_on, set(range(GATEWAYS)) - {PINNED}))

    def _gateway_goes_on(self, number: int):
        port, deadline = GatewayPort(self.it.folder, number), time.time() + TIMEOUT_S
        payers, state = Payers(self.it.folder, number, self.pen, None), "expired"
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


def is_in(state: str):
    return lambda port: port.ask("/v1/status")[1].get("state") == state


def says(words: str):
    return lambda port: words in port.ask("/v1/status")[1].get("detail", "")


def status_code(port: Port) -> int:
    return port.ask("/v1/status")[0]
