"""The faults that strike while some validators only vote."""

import os
import random
import time
from contextlib import contextmanager

from tidelog import verify

from expectations import TIMEOUT_S, is_whole
from founding import BUDGET_MB
from ordeal_gateways import GatewayFaults
from port import Port
from record import id_of


class VoteOnlyFaults(GatewayFaults):
    def one_reader(self):
        """All others only vote, and the one that downloads must still prove all that it serves."""
        reader = random.choice([it for it in self.some(self.n) if it != 0])
        with self._only_voting(others := sorted(set(self.all) - {reader})):
            for _ in range(10):
                self.proves_alone(reader, writer=random.choice(others))
                time.sleep(1)
            # No payment may wait for f + 1 downloads, though it was sent again.
            self.hung_home()

    def damage_spills(self):
        """All but one only vote, and each in turn finds all its spilled chunks damaged as it runs.
        The one that downloads has thinned those slots, so it needs the others to serve them."""
        reader, *others = self.some(self.n)
        with self._only_voting(others):
            first, end = self._overflow()
            for node in others:
                self.it.damage_spills(node)
                self._until_damage_shows(node, reader, first, end)
                self.until_whole()
            while first < end:
                page = {}
                ask = lambda port: page.update(port.ask(f"/v1/log?from={first}&limit=5000")[1])
                rebuilds = lambda port: ask(port) or page.get("next", 0) > first
                self.until(reader, f"it cannot rebuild slot {first}", rebuilds)
                first = page["next"] if page.get("next", 0) > first else end

    def only_the_restored(self):
        """k validators that only vote lose their disks in turn, and all others die as soon as the
        last says that it is restored. Then no old batch can be had unless each has its chunk."""
        nodes = self.some(self.n - 2 * self.f)
        others = set(self.all) - set(nodes) - self.it.liars
        with self._only_voting(nodes):
            self.until_whole()
            end = max(port.ask("/v1/status")[1].get("ordered", 0) for port in self.ports)
            for node in nodes:
                self.it.kill(node)
                self.it.wipe(node)
                self.it.start(node)
                self.until(node, "it is not restored", is_whole)
            self.it.kill(*others)
            self._rebuilds(nodes[-1], {0, end - 1, *random.choices(range(end), k=40)})
            self.it.start(*others)

    def _rebuilds(self, node: int, slots: set[int]):
        """It must give a receipt from each of these slots, or say that there is none to give."""
        # The usual client's turn at rebuilding may be taken by a request for any slot.
        port = Port(self.it.folder, node, "hog")

        def rebuilds(slot: int) -> bool:
            status, receipt = port.ask(f"/v1/receipts/{slot}/0")
            if status == 200:
                return verify(port.cluster, receipt)[:2] == (slot, 0)
            return status == 404 and b"none at index" in port.body

        def all_rebuilt(_) -> bool:
            while slots and rebuilds(slot := max(slots)):
                slots.remove(slot)
            return not slots

        self.until(node, "the chunks that were restored do not give a batch", all_rebuilt)

    def _overflow(self) -> tuple[int, int]:
        """Saves so much that the first slots of it leave every store for the archive."""
        slots = []

        def saves(port):
            transaction = os.urandom(1_000_000)
            self.pen.note("sent", node=node, ids=[id_of(transaction)], insists=False)
            status, answer = port.ask("/v1/transactions", transaction)
            return status == 200 and not slots.append(answer["slot"])

        # By turns, so that no validator's retry cache is flushed.
        for turn in range(BUDGET_MB * (self.f + 1)):
            self.until(node := turn % self.n, "it saves nothing", saves)
        return slots[0], slots[len(slots) // 4]

    def _until_damage_shows(self, node: int, reader: int, first: int, end: int):
        """A read may run into the damage. If none does, the scrub must."""
        deadline, hasty = time.time() + TIMEOUT_S, Port(self.it.folder, reader, timeout_s=0.1)
        while time.time() < deadline:
            if self.ports[node].ask("/v1/status")[1].get("unrestored_slots"):
                return self.pen.note("admitted", node=node)
            hasty.ask(f"/v1/log?from={random.randrange(first, end)}&limit=1")

    @contextmanager
    def _only_voting(self, nodes: list[int]):
        usual = {node: self.it.config(node).read_text() for node in nodes}

        def restart(setting: str):
            self.it.kill(*nodes)
            for node in nodes:
                self.it.config(node).write_text(setting + usual[node])
            self.it.start(*nodes)

        restart("vote_only = true\n")
        for node in nodes:
            self.until(node, "it still serves reads", lambda port: port.ask("/v1/log")[0] == 421)
        yield
        restart("")
