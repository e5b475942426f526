"""What a stream has been given and has not yet seen saved. It knows no socket, thread or clock.

Each transaction has a number, and is *unsent*, or *sent* on the present connection. One that is sent
counts against the validator's send window until it is accepted, refused or saved. A refusal, or the
end of the connection, makes it unsent again.
"""

from collections.abc import Iterable, Iterator
from heapq import heappop, heappush
from typing import Any

from . import wire
from .cluster import Cluster
from .proofs import Run, Saved, by_checkpoint, by_pages
from .untrusted import require, untrusted

# A request may hold 1 MiB with its framing, so the largest transaction fits if it goes alone.
REQUEST_BYTES = 256 << 10
FRAMING_BYTES = 4


class Outbox:
    """The transactions that are not yet saved, numbered from 0."""

    def __init__(self, cluster: Cluster, compact: bool):
        self._cluster = cluster
        self._wish = {"kind": "RECEIPT_KIND_COMPACT" if compact else "RECEIPT_KIND_PAGES"}
        self._unsaved: dict[int, bytes] = {}
        self._unsent: list[int] = []
        self._sent: set[int] = set()
        self._unaccepted: dict[int, int] = {}
        self._unaccepted_bytes = self._window = 0
        self._added = self._ever_sent = 0
        self.oldest = 0
        """The lowest number that is not saved, whether or not it has been added."""

    def __len__(self) -> int:
        return len(self._unsaved)

    def is_in_doubt(self) -> bool:
        """Whether any that is not saved has ever left, on this connection or another."""
        return self.oldest < self._ever_sent

    def add(self, transaction: bytes) -> None:
        self._unsaved[self._added] = transaction
        heappush(self._unsent, self._added)
        self._added += 1

    def requests(self) -> Iterator[Any]:
        """What the window allows to be sent now, oldest first."""
        while self._unsent and self._unaccepted_bytes < self._window:
            first, size = self._unsent[0], 0
            group: list[bytes] = []
            while self._unsent and self._unsent[0] == first + len(group):
                number = self._unsent[0]
                transaction = self._unsaved[number]
                size += len(transaction) + FRAMING_BYTES
                if group and (size > REQUEST_BYTES or self._unaccepted_bytes >= self._window):
                    break
                self._sent.add(heappop(self._unsent))
                self._unaccepted[number] = len(transaction)
                self._unaccepted_bytes += len(transaction)
                group.append(transaction)
            self._ever_sent = max(self._ever_sent, first + len(group))
            yield wire.SubmitRequest(first=first, transactions=group, wish=self._wish)

    def hear(self, answer: Any) -> dict[int, Saved]:
        """Takes in an answer, and returns what it proves saved. Raises `Unproven` for a lie."""
        match answer.WhichOneof("outcome"):
            case "window":
                self._window = answer.window.bytes
            case "accepted":
                self._release(self._range(answer.accepted))
            case "refused":
                self._take_back(self._owed([answer.refused.numbers]))
                self._window = 0
            case "pages" | "compact" as kind:
                return self._save(kind, getattr(answer, kind))
        return {}

    def disconnect(self) -> None:
        """The connection is gone, so all that was sent on it must be sent again."""
        self._take_back(list(self._sent))
        self._window = 0

    def _save(self, kind: str, proof: Any) -> dict[int, Saved]:
        numbers = self._owed([place.numbers for place in proof.placements])
        runs = [
            Run(place.index, [self._unsaved[it] for it in self._range(place.numbers)], place.path)
            for place in proof.placements
        ]
        with untrusted():
            if kind == "pages":
                order, pages = wire.order_proof(proof.order), wire.page_proof(proof.pages)
                saved = by_pages(self._cluster, order, pages, runs)
            else:
                saved = by_checkpoint(self._cluster, wire.checkpoint_proof(proof.log), runs)
        self._release(numbers)
        self._sent.difference_update(numbers)
        for number in numbers:
            del self._unsaved[number]
        while self.oldest < self._added and self.oldest not in self._unsaved:
            self.oldest += 1
        return dict(zip(numbers, saved, strict=True))

    def _range(self, numbers: Any) -> range:
        require(numbers.first + numbers.count <= self._added, "it answers what was never sent")
        return range(max(numbers.first, self.oldest), numbers.first + numbers.count)

    def _owed(self, ranges: list[Any]) -> list[int]:
        """The numbers in `ranges`, for each of which exactly one answer must be due."""
        count = sum(it.count for it in ranges)
        require(count <= len(self._sent), "it answers more than is due")
        numbers = [number for it in ranges for number in self._range(it)]
        require(len(self._sent.intersection(numbers)) == count, "it answers what is not due")
        return numbers

    def _release(self, numbers: Iterable[int]) -> None:
        self._unaccepted_bytes -= sum(self._unaccepted.pop(number, 0) for number in numbers)

    def _take_back(self, numbers: list[int]) -> None:
        self._release(numbers)
        self._sent.difference_update(numbers)
        for number in numbers:
            heappush(self._unsent, number)
