"""Follows handover proofs, written afresh from rules H1 and H5 of docs/internals/protocol.md."""

from base64 import b64decode
from io import BytesIO
from itertools import count
from math import inf

from promises.judge.proofs import block_hash, digest_of, most_faulty, signers, statement_hash

# The kind of statement that ends an epoch.
HANDOVER = 11
# The name and the version of that part of a charter.
PARTIES_PART = b"\7parties\1"


class Epochs:
    """Each epoch is shaped like a cluster file. Its `end` is the first slot of the next.

    Its `parties` are the body of that part of its charter, and were last `changed_in` that epoch.
    """

    def __init__(self, founding: dict, proofs: list[dict]):
        protocol, hashed = founding.get("rules", {}).get("protocol", 1), founding.get("fingerprint")
        parties = {"parties": _founders_parties(founding), "changed_in": 0}
        self.all = [founding | parties | {"protocol": protocol, "hash": hashed, "end": inf}]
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


def _founders_parties(founding: dict) -> bytes:
    """Every number in it takes one byte, since the check lists few parties."""

    def text(it: str) -> bytes:
        return bytes([len(it)]) + it.encode()

    parties = sorted(founding.get("party", []), key=lambda it: it["name"])
    if not parties:
        return b""
    body = bytes([0, founding["rules"].get("refuse_other_topics", False), len(parties)])
    for it in parties:
        topics = sorted(it.get("topics", []))
        body += text(it["name"]) + bytes.fromhex(it["view_key"]) + bytes([len(topics)])
        body += b"".join(map(text, topics))
    return body


def _charter(data: bytes) -> dict:
    """Its fields as far as the payers, and its parties."""
    read = (stream := BytesIO(data)).read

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
    it["parties"], it["changed_in"] = b"", 0
    if (start := data.find(PARTIES_PART, stream.tell())) >= 0:
        stream.seek(start + len(PARTIES_PART))
        it["parties"] = read(number())
        stream.seek(stream.tell() - len(it["parties"]))
        it["changed_in"] = number()
    return it | {"hash": digest_of(b"tidelog/charter/", data)}
