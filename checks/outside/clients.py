"""The clients: a process for each validator, which notes all that it sends and gets back.

They know nothing of the faults, and judge nothing. Each talks to its own validator only.
"""

import multiprocessing
import os
import random
import time
from base64 import b64decode
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from tidelog import Cluster, Unproven, verify
from tidelog.reads import Slots
from tidelog.untrusted import untrusted

from envelopes import MAGIC
from port import CHANNEL, Port
from record import Pen, fingerprint, id_of

SUBMITTERS = 4
GROUP, GROUP_EVERY_S = 20, 0.06
PAUSE_S = 0.1
# How long the cluster may take, once the faults are over, to answer what is still open.
SETTLE_S = 120
REFUSALS = (429, 503)
# Of the same length as the customer's transactions.
TRANSACTION_BYTES = 250
# How many of each length are sent over HTTP.
LENGTHS = {16: 100, TRANSACTION_BYTES: 3000, 20_000: 50, 1_000_000: 1}


class Recording:
    """Runs the clients of all validators from now until `finish`."""

    def __init__(self, folder: Path, record: Path):
        n = len(Cluster.load(folder / "cluster.toml").addresses)
        spawn = multiprocessing.get_context("spawn")
        self._stop, self._settled = spawn.Event(), spawn.Barrier(n)
        self._settle_s = spawn.Array("i", [SETTLE_S] * n)
        shared = folder, record, self._stop, self._settled, self._settle_s
        self._processes = [
            spawn.Process(target=_serve, args=(node, *shared), daemon=True) for node in range(n)
        ]
        for process in self._processes:
            process.start()

    def finish(self, gone=()):
        """Ends the load, lets it settle, and reads the whole log from all that are not gone."""
        for node in gone:
            self._settle_s[node] = 0
        self._stop.set()
        for process in self._processes:
            process.join()
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("a client failed, so the record is not whole")


def _serve(node, folder, record, stop, settled, settle_s):
    clients = Clients(node, Pen(record, f"clients-{node}"), stop)
    jobs = [clients.submit] * SUBMITTERS
    jobs += [clients.stream, clients.follow, clients.read_current, clients.reread, clients.watch]
    with ThreadPoolExecutor(len(jobs)) as threads:
        running = [threads.submit(job, Port(folder, node)) for job in jobs]
        stop.wait()
        clients.deadline = time.time() + settle_s[node]
    settled.wait()
    for job in running:
        job.result()
    if settle_s[node]:
        clients.read_all(Port(folder, node))


class Clients:
    def __init__(self, node: int, pen: Pen, stop):
        self.node, self.pen, self.stop = node, pen, stop
        self.deadline = float("inf")
        self.retrieved = 0

    def note(self, kind, **fields):
        self.pen.note(kind, node=self.node, **fields)

    def submit(self, port: Port):
        """Submits one at a time over HTTP, and now and then one that is saved already."""
        # Few enough to stay within the retry cache.
        saved = deque(maxlen=20)
        while not self.stop.is_set():
            if saved and random.random() < 0.2:
                self.insist(port, random.choice(saved))
            else:
                [length] = random.choices(list(LENGTHS), weights=LENGTHS.values())
                saved.append(os.urandom(length))
                self.insist(port, saved[-1])

    def insist(self, port: Port, transaction: bytes):
        ids = [id_of(transaction)]
        while time.time() < self.deadline:
            kind = random.choice(["pages", "compact"])
            self.note("sent", ids=ids, insists=True)
            status, answer = port.ask(f"/v1/transactions?receipt={kind}", transaction)
            if status == 200:
                try:
                    slot, index, data = verify(port.cluster, answer["receipt"])
                    if (slot, index, data) != (answer["slot"], answer["index"], transaction):
                        raise Unproven("the receipt is for something else")
                    return self.note("saved", ids=ids, slot=slot, index=index, proven=True)
                except Unproven as error:
                    self.note("unproven", why=str(error))
            elif status in REFUSALS:
                self.note("refused", ids=ids)
            time.sleep(PAUSE_S)

    def stream(self, port: Port):
        """The bulk of the load, over gRPC, which alone says *accepted*. It sends nothing twice."""
        messages, services = grpc.protos_and_services("tidelog.proto")
        # Page receipts come before anybody has downloaded the batch: the boldest "saved".
        wish = messages.ReceiptWish(kind=messages.RECEIPT_KIND_PAGES)
        tls = grpc.ssl_channel_credentials(port.certificate.encode())

        def requests(ids):
            while not self.stop.wait(GROUP_EVERY_S):
                group = [os.urandom(TRANSACTION_BYTES) for _ in range(GROUP)]
                ids += map(id_of, group)
                self.note("sent", ids=ids[-GROUP:], insists=False)
                yield messages.SubmitRequest(first=len(ids) - GROUP, transactions=group, wish=wish)

        while not self.stop.wait(PAUSE_S):
            ids = []
            with grpc.secure_channel(port.address, tls, CHANNEL) as channel:
                submit, metadata = services.TidelogStub(channel).Submit, port.credentials.items()
                try:
                    for answer in submit(requests(ids), SETTLE_S, list(metadata)):
                        self.hear(answer, ids)
                except grpc.RpcError:
                    continue

    def hear(self, answer, ids: list[str]):
        def named(numbers):
            return ids[numbers.first : numbers.first + numbers.count]

        match answer.WhichOneof("outcome"):
            case "accepted":
                self.note("accepted", ids=named(answer.accepted))
            case "refused":
                self.note("refused", ids=named(answer.refused.numbers))
            case "pages" | "compact" as kind:
                slot = answer.pages.order.slot if kind == "pages" else answer.compact.log.slot
                for it in getattr(answer, kind).placements:
                    self.note(
                        "saved", ids=named(it.numbers), slot=slot, index=it.index, proven=False
                    )

    def follow(self, port: Port):
        """Plain reads of each slot, as soon as the validator serves it."""
        first = 0
        while not self.stop.wait(PAUSE_S):
            if page := self.read(port, first, limit=5000):
                first, self.retrieved = page["next"], page["retrieved"]

    def read_current(self, port: Port):
        while not self.stop.wait(2 * PAUSE_S):
            self.read(port, self.retrieved, limit=1, current=True)

    def reread(self, port: Port):
        """Old slots, which may be thinned or damaged by now, with their proofs and receipts."""
        while not self.stop.wait(3 * PAUSE_S):
            first = random.randint(0, self.retrieved)
            self.read(port, first, limit=200, proofs=True)
            self.ask_for_receipt(port, first)

    def ask_for_receipt(self, port: Port, slot: int):
        """That of the first transaction of `slot`, whoever sent it, if there is one."""
        status, receipt = port.ask(f"/v1/receipts/{slot}/0")
        try:
            if status == 200 and verify(port.cluster, receipt)[:2] != (slot, 0):
                raise Unproven("the receipt is for another position")
        except Unproven as error:
            self.note("unproven", why=str(error))

    def watch(self, port: Port):
        while not self.stop.wait(PAUSE_S):
            status, answer = port.ask("/v1/status")
            if status == 200:
                wanted = "state", "accused", "chunk_store_bytes", "retrieved", "unrestored_slots"
                self.note("status", **{key: answer[key] for key in wanted})

    def read_all(self, port: Port):
        """The whole log, up to a current end. Validator 0's is also noted in full."""
        self.deadline = time.time() + SETTLE_S
        self.insist(port, os.urandom(TRANSACTION_BYTES))
        first, end = 0, None
        while end is None or first < end:
            page = self.read(port, first, limit=5000, current=end is None, last=True)
            if page and page["next"] > first:
                first, end = page["next"], end or page["retrieved"]
                self.deadline = time.time() + SETTLE_S
            elif time.time() > self.deadline:
                return self.note("failed", why=f"it does not serve slot {first} in the end")
            else:
                time.sleep(PAUSE_S)

    def read(self, port: Port, first, limit, current=False, proofs=False, last=False):
        asked = time.time()
        query = f"from={first}&limit={limit}&current={current}&proofs={proofs}".lower()
        status, page = port.ask(f"/v1/log?{query}")
        if status != 200:
            return None
        try:
            slots = _slots(port.cluster, first, page, proofs)
        except Unproven as error:
            return self.note("unproven", why=str(error))
        contents = {slot: fingerprint(ids) for slot, ids in slots.items()}
        told = {key: page[key] for key in ("next", "retrieved", "current")}
        self.note(
            "read", asked=asked, first=first, slots=contents, proven=proofs, last=last, **told
        )
        if last and self.node == 0:
            for slot, ids in slots.items():
                self.note("log", slot=slot, ids=ids)
            for it in page["entries"]:
                if (data := b64decode(it["data"])).startswith(MAGIC):
                    self.note("envelope", slot=it["slot"], index=it["index"], bytes=data.hex())
        return page


def _slots(cluster: Cluster, first: int, page: dict, proven: bool) -> dict[int, list[str]]:
    """The ids in each slot of a page that is not empty."""
    batches = defaultdict(list)
    with untrusted():
        for entry in page["entries"]:
            batch = batches[entry["slot"]]
            if not first <= entry["slot"] < page["next"] or entry["index"] < len(batch):
                raise Unproven("the entries are not whole batches of the slots asked for")
            # A liar's batch can have empty indices. They keep their places, so that none can shift.
            batch += [b""] * (entry["index"] - len(batch))
            batch.append(b64decode(entry["data"]))
        if proven:
            slots, batches = Slots(cluster), {}
            for slot, proof in zip(range(first, page["next"]), page["proofs"], strict=True):
                if entries := slots.entries(slot, proof):
                    data = {entry.index: entry.data for entry in entries}
                    batches[slot] = [data.get(index, b"") for index in range(max(data) + 1)]
    return {slot: [id_of(data) for data in batch] for slot, batch in batches.items()}
