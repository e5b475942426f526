"""The signers whose word a reader takes that a topic is complete (rules E8 and E9)."""

import time
from collections.abc import Sequence
from ssl import SSLContext
from threading import Condition, Thread
from typing import Any, NamedTuple

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .cluster import Cluster
from .errors import Refused, Unproven
from .order import SIGNATURE_BYTES
from .servers import ATTEMPT_SECONDS, PAUSE_SECONDS, Servers
from .untrusted import Json, as_digest, as_hex, as_list, as_object, require

ATTESTATION = 9
# An honest answer has no more. Verifying a liar's would take long.
MOST_BLOCKS = 256


class BlockLeaves(NamedTuple):
    """The root that a page gives to the leaves of a block."""

    first_slot: int
    block: bytes
    root: bytes


def attested(cluster: Cluster, key: bytes, attestation: Json) -> tuple[bytes, bytes]:
    """The block's hash and the root of its leaves, if the holder of `key` has signed them."""
    as_object(attestation, ["block", "root", "signature"])
    block, root = as_digest(attestation["block"]), as_digest(attestation["root"])
    signature = as_hex(attestation["signature"], SIGNATURE_BYTES)
    try:
        VerifyKey(key).verify(cluster.statement(ATTESTATION, block, root), signature)
    except CryptoError:
        raise Unproven("its answer is not signed with its key in the cluster file") from None
    return block, root


class Signers:
    """Some validators or mirrors, of which `agree` must attest to every block that is read."""

    def __init__(
        self,
        cluster: Cluster,
        names: Sequence[int | str],
        agree: int | None,
        token: str | None,
        tls: SSLContext | None,
        timeout: float,
    ):
        self.nodes = [cluster.node(name) for name in names]
        self.agree = len(names) if agree is None else agree
        if len({node.key for node in self.nodes}) < len(names):
            raise ValueError("a signer is named twice")
        if not 1 <= self.agree <= len(names):
            raise ValueError(f"1 to {len(names)} signers can be made to agree, not {self.agree}")
        self.cluster, self.seconds = cluster, min(timeout, ATTEMPT_SECONDS)
        # A shorter wait than the reader's lets it learn why a signer is silent.
        self.servers = [Servers([it.address], token, tls, self.seconds / 2) for it in self.nodes]


class Poll:
    """What one read has heard from its signers. Each is asked on a thread, one request at a time."""

    def __init__(self, signers: Signers):
        self._signers, self._news = signers, Condition()
        self._roots: list[dict[bytes, bytes]] = [{} for _ in signers.nodes]
        self._trouble = ["no answer yet" for _ in signers.nodes]
        self._asked: set[int] = set()

    def confirm(self, blocks: Sequence[BlockLeaves]) -> None:
        """Waits until enough attest to `blocks`. Raises `Unproven` if too many attest otherwise."""
        nodes, agree = self._signers.nodes, self._signers.agree
        deadline = time.monotonic() + self._signers.seconds
        with self._news:
            for first_slot, block, root in blocks:
                while (roots := [it.get(block) for it in self._roots]).count(root) < agree:
                    possible = roots.count(root) + roots.count(None) >= agree
                    require(possible, f"the signers attest to other contents at slot {first_slot}")
                    silent = [place for place, it in enumerate(roots) if it is None]
                    for place in set(silent) - self._asked:
                        self._asked.add(place)
                        Thread(
                            target=self._ask, args=(place, first_slot, block), daemon=True
                        ).start()
                    if (left := deadline - time.monotonic()) <= 0:
                        why = "; ".join(f"{nodes[it].name}: {self._trouble[it]}" for it in silent)
                        raise TimeoutError(
                            f"waiting for signers: {roots.count(root)} of the {agree} that must "
                            f"agree have attested to slot {first_slot} ({why}); see that they run, "
                            "download the log and admit this client, or name others"
                        )
                    self._news.wait(left)

    def _ask(self, place: int, slot: int, block: bytes) -> None:
        cluster, key = self._signers.cluster, self._signers.nodes[place].key

        def check(answer: Any) -> dict[bytes, bytes]:
            roots = dict(attested(cluster, key, it) for it in as_list(answer)[:MOST_BLOCKS])
            require(block in roots, "it attests to another block")
            return roots

        roots, trouble = self._roots[place], "no answer yet"
        try:
            roots = self._signers.servers[place].ask(f"/v1/attestations?from={slot}", check)
        except (OSError, Refused, Unproven) as error:
            trouble = str(error)
            time.sleep(PAUSE_SECONDS)
        finally:
            with self._news:
                self._roots[place], self._trouble[place] = roots, trouble
                self._asked.discard(place)
                self._news.notify()
