"""Follows handover proofs, written afresh from rules H1 and H5 of docs/protocol.md."""

from base64 import b64decode
from io import BytesIO
from itertools import count
from math import inf

from promises.judge.proofs import block_hash, digest_of, most_faulty, signers, statement_hash

# The kind of statement that ends an epoch.
HANDOVER = 11


class Epochs:
    """Each epoch is shaped like a cluster file. Its `end` is the first slot of the next."""

    def __init__(self, founding: dict, proofs: list[dict]):
        protocol, hashed = founding.get("rules", {}).get("protocol", 1), founding.get("fingerprint")
        self.all = [founding | {"protocol": protocol, "hash": hashed, "end": inf}]
        for proof in proofs:
            old, new, block = self.all[-1], _charter(b64decode(proof["charter"])), proof["block"]
            statement = statement_hash(old, HANDOVER, block_hash(block), new["hash"])
            missing = len(old["validator"]) - len(signers(old, proof["signatures"], [statement]))
            follows = (new["epoch"], new["previous"]) == (old["epoch"] + 1, old["hash"])
            old["end"] = block["first_slot"] + block["slot_count"]
            self.all.append(
                new | {"is_proven": follows and missing <= most_faulty(old), "end": inf}
            )
        # For each node that has ever held a seat: that seat, and the first slot without it.
        self.seats, self.seat_ends = {}, {}
        for epoch in self.all:
            for seat, it in enumerate(epoch.get("validator", [])):
                self.seats[it["id"]], self.seat_ends[it["id"]] = seat, epoch["end"]

    def numbered(self, number: int) -> dict | None:
        return self.all[number] if number < len(self.all) else None

    def of_slot(self, slot: int) -> dict:
        return next(it for it in self.all if slot < it["end"])

    def holder(self, seat: int, number: int) -> int | None:
        holders = (self.numbered(number) or self.all[-1])["validator"]
        return holders[seat]["id"] if seat < len(holders) else None


def _charter(data: bytes) -> dict:
    """Its fields as far as the payers."""
    read = BytesIO(data).read

    def number() -> int:
        total = 0
        for shift in count(0, 7):
            total |= ((byte := read(1)[0]) & 127) << shift
            if byte < 128:
                return total

    def several(one) -> list:
        return [one() for _ in range(number())]

    def seat() -> dict:
        node, _texts, key = number(), [read(number()) for _ in range(4)], read(32).hex()
        _voting_key, _possession, _share = read(96), read(48), number()
        return {"id": node, "signing_key": key}

    def payer() -> dict:
        it = {"account": number(), "name": read(number()).decode()}
        return it | {"key": several(lambda: {"number": number(), "public": read(32).hex()})}

    it = {"fingerprint": read(32).hex(), "epoch": number(), "previous": read(32).hex()}
    it["protocol"], _window_and_leader_views = number(), read(2)
    it["validator"], _coin_key, it["payer"] = several(seat), read(number()), several(payer)
    return it | {"hash": digest_of(b"tidelog/charter/", data)}
