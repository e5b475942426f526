"""Who can read which payments (rule Y1)."""

from collections.abc import Iterable
from typing import Any, NamedTuple

from .postcard import Reader, varint
from .untrusted import require


class Party(NamedTuple):
    """A firm with its public view key, and the topics that it lists beside its name."""

    name: str
    view_key: bytes
    topics: tuple[bytes, ...]

    def owns(self, topic: bytes) -> bool:
        return any(
            topic.startswith(pattern[:-1]) if pattern.endswith(b"*") else topic == pattern
            for pattern in (self.name.encode(), f"{self.name}/*".encode(), *self.topics)
        )


class Parties(NamedTuple):
    """The parties of one epoch. Without any, payments are in the clear."""

    changed_in: int = 0
    refuse_other_topics: bool = False
    listed: tuple[Party, ...] = ()

    @classmethod
    def of(
        cls, tables: Iterable[dict[str, Any]], refuse_other_topics: bool, changed_in: int = 0
    ) -> "Parties":
        """Those of a cluster file's `[[party]]` tables."""

        def party(table: dict[str, Any]) -> Party:
            topics = sorted(map(str.encode, table.get("topics", [])))
            return Party(table["name"], bytes.fromhex(table["view_key"]), tuple(topics))

        return cls(changed_in, refuse_other_topics, tuple(sorted(map(party, tables))))

    @classmethod
    def parse(cls, body: bytes) -> "Parties":
        """Those of a charter's part `parties` (rule H1)."""
        it = Reader(body)
        changed_in, [refuses] = it.number(), it.fixed(1)
        listed = it.several(lambda: Party(it.blob().decode(), it.fixed(), (*it.several(it.blob),)))
        require(it.is_done, "something follows the parties")
        return cls(changed_in, bool(refuses), tuple(listed))

    @property
    def body(self) -> bytes:
        """What `parse` reads."""
        parts = [varint(self.changed_in), bytes([self.refuse_other_topics])]
        parts += [varint(len(self.listed))]
        for name, view_key, topics in self.listed:
            parts += [varint(len(name)), name.encode(), view_key, varint(len(topics))]
            parts += [varint(len(topic)) + topic for topic in topics]
        return b"".join(parts)

    def named(self, name: str) -> Party | None:
        return next((it for it in self.listed if it.name == name), None)

    def readers(self, payer: Party, topics: Iterable[bytes]) -> list[Party]:
        """The distinct owners of `topics` in their order, or the payer alone if there are none."""
        owners = (party for topic in topics for party in self.listed if party.owns(topic))
        return [*dict.fromkeys(owners)] or [payer]
