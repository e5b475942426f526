"""A forger who would make payments and their readers go wrong. It knows nothing of the faults."""

import random
import subprocess
import time
from base64 import b64decode
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from json import dumps
from pathlib import Path

from envelopes import LONGEST, MAGIC, Envelope, decode
from payers import PAUSE_S
from port import Port
from record import Pen, id_of


class Forger:
    """A member who reads the log, and sends to any validators whatever may confuse a reader."""

    def __init__(self, folder: Path, tidelog: Path, pen: Pen, running):
        self.folder, self.tidelog, self.pen, self.running = folder, tidelog, pen, running
        self.nodes = range(len(Port(folder, 0).cluster.addresses))
        self.head, self.seen, self.old = 0, deque(maxlen=5000), []

    def jobs(self) -> list:
        return [self.watch, *[self.forge] * 4]

    def watch(self):
        ports = [Port(self.folder, node, "firm", timeout_s=1) for node in self.nodes[:2]]
        while not self.running.stop.wait(PAUSE_S):
            status, page = random.choice(ports).ask(f"/v1/log?from={self.head}&limit=5000")
            if status == 200:
                self.head = max(self.head, page["next"])
                copies = (b64decode(entry["data"]) for entry in page["entries"])
                found = filter(None, (decode(it) for it in copies if it.startswith(MAGIC)))
                self.seen.extend(it for it in found if b" at outbox " in it.data)
                self.old += [self.seen[-1]] if self.seen else []
        # The last exports begin just before these, and so must look back as far as any can have to.
        time.sleep(2)
        for victim in random.sample(self.old, min(len(self.old), 50)):
            ports[0].ask("/v1/transactions", victim.encode())

    def forge(self):
        ports = [Port(self.folder, node, "firm", timeout_s=2) for node in self.nodes]
        tricks = [self.replay, self.replay, self.squat, self.squat, self.straddle, self.malform]
        tricks += [self.dredge]
        with ThreadPoolExecutor(3) as threads:
            while not self.running.stop.wait(PAUSE_S):
                if not self.seen:
                    continue
                victim = self.seen[
                    -random.randint(1, min(len(self.seen), random.choice([9, 5000])))
                ]
                transaction = (trick := random.choice(tricks))(victim)
                if trick not in (self.replay, self.dredge) and transaction != victim.encode():
                    self.pen.note("forged", id=id_of(transaction))
                sendings = [
                    threads.submit(port.ask, "/v1/transactions", transaction)
                    for port in random.sample(ports, 3)
                ]
                status, answer = [it.result() for it in sendings][0]
                if status == 200 and random.random() < 0.3:
                    self.show(answer)

    def show(self, answer: dict):
        """Hands a receipt to a payee, who takes it to `tidelog verify`."""
        command = [self.tidelog, "verify", "-", "--cluster", self.folder / "cluster.toml"]
        done = subprocess.run(command, input=dumps(answer["receipt"]).encode(), capture_output=True)
        if done.returncode == 0:
            self.pen.note("verified", position=[answer["slot"], answer["index"]])

    def replay(self, victim: Envelope) -> bytes:
        return victim.encode()

    def dredge(self, victim: Envelope) -> bytes:
        """Replays a payment of any age, so that every reader that starts must look far back."""
        return random.choice(self.old or [victim]).encode()

    def squat(self, victim: Envelope) -> bytes:
        """Takes a key that a gateway has used or soon will, with that gateway's own topic."""
        name, number = victim.key.decode().split("-")
        key = f"{name}-{max(0, int(number) + random.randint(-3, 10))}"
        data = victim.data.replace(victim.key, key.encode(), 1)
        if random.random() < 0.5:
            data = b"squatted"
        # No gateway has this lifetime, so none makes the same envelope.
        lifetime = LONGEST - 1
        return Envelope(self.head + lifetime, lifetime, key.encode(), victim.topics, data).encode()

    def straddle(self, victim: Envelope) -> bytes:
        """Valid so briefly that its copies come before, in and after its slots, or valid nowhere."""
        lifetime = random.choice([0, 1, 2, 3, 5, 8, 13, 21, 500, LONGEST + 1])
        expiry = self.head + random.randint(0, 10 * len(self.nodes))
        return victim._replace(expiry=expiry, lifetime=lifetime, data=random.randbytes(8)).encode()

    def malform(self, victim: Envelope) -> bytes:
        """Starts like a payment to Bob, and is plain."""
        topics = random.choice([(b"bob", b"bob"), (b"bob", b"alice"), (b"", b"bob")])
        return victim._replace(topics=topics, data=random.randbytes(8)).encode()
