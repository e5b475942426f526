"""A mirror's port that hides every payment from payees, and attests to that with the mirror's key.

Its pages and attestations are well formed by rule U5, and any number of these proxies agree. So only
the topics root that the payer has signed gives them away (rule X15).
"""

import asyncio
import tomllib

from nacl.signing import SigningKey

from promises.harness.lying_proxy import LyingProxy
from promises.harness.world import PORT
from promises.judge.proofs import INNER, LEAF, block_hash, digest_of, statement_hash
from promises.wire import field, fields, get

# The kind of statement (rule F7).
ATTESTATION = 9
# The tags in proto/, of `Page`, `AttestedPage`, `BlockPart` and `AttestedSlot`.
NEXT, ATTESTED, ATTESTATIONS = 5, 9, 10
PARTS, SLOTS = 3, 1
ACCOUNT, SIGNED, TOPIC = 2, 4, 5
# The topics root of an index with no leaves (rule E5).
NO_TOPICS = digest_of(b"tidelog/topics/", 0, digest_of())


class HidingProxy(LyingProxy):
    def __init__(self, world, port: int, mirror: int):
        secret = tomllib.loads(world.config(mirror).with_name("node.key").read_text())["mirror"]
        self.key = SigningKey(bytes.fromhex(secret))
        # Each slot's block with its marks, as far as they were needed.
        self.cluster, self.links = tomllib.loads(world.cluster.read_text()), {}
        super().__init__(port, PORT + mirror, world.seed, world.calm)

    async def _falsify(self, kind: str, answer: bytes) -> bytes:
        if self.is_honest or not kind.endswith("/Read"):
            return answer
        return await asyncio.to_thread(self._empty_page, answer)

    def _empty_page(self, page: bytes) -> bytes:
        slot = dict(fields(page)).get(NEXT, 0)

        def empty_slot(message):
            nonlocal slot
            slot, found = slot - 1, dict(fields(message))
            if ACCOUNT in found:
                link = self._link(slot)
                mark = link["marks"][str(slot - link["block"]["first_slot"])]
                found |= {SIGNED: bytes.fromhex(mark["topics"]), TOPIC: b""}
            return b"".join(field(*it) for it in found.items())

        page = _rewrite(page, [ATTESTED, PARTS, SLOTS], empty_slot)
        return _rewrite(page, [ATTESTATIONS], self._attest_to_nothing)

    def _attest_to_nothing(self, attestation: bytes) -> bytes:
        end = dict(fields(attestation))[1]
        block = self._link(end - 1)["block"]
        level = [digest_of(LEAF, NO_TOPICS)] * block["slot_count"]
        while len(level) > 1:
            pairs = [level[at : at + 2] for at in range(0, len(level), 2)]
            level = [digest_of(INNER, *it) if len(it) == 2 else it[0] for it in pairs]
        statement = statement_hash(self.cluster, ATTESTATION, block_hash(block), level[0])
        signature = self.key.sign(bytes.fromhex(statement)).signature
        return field(1, end) + field(2, bytes.fromhex(level[0])) + field(3, signature)

    def _link(self, slot: int) -> dict:
        if slot not in self.links:
            for proof in get(self.real_port, f"/v1/log?from={slot}&limit=1&proofs=true")["proofs"]:
                for link in proof.get("chain", {}).get("links", []):
                    first, count = link["block"]["first_slot"], link["block"]["slot_count"]
                    if first <= slot < first + count:
                        self.links |= dict.fromkeys(range(first, first + count), link)
        return self.links[slot]


def _rewrite(message: bytes, tags: list[int], change) -> bytes:
    """Changes all that lies at that path of tags, from the last to the first."""
    if not tags:
        return change(message)
    parts = [
        field(tag, _rewrite(value, tags[1:], change) if tag == tags[0] else value)
        for tag, value in reversed(fields(message))
    ]
    return b"".join(reversed(parts))
