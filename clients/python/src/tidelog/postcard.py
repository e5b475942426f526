"""Postcard, the encoding of charters and handover proofs (rules H1 and H9)."""

from collections.abc import Callable
from typing import TypeVar

from .untrusted import require

T = TypeVar("T")


def varint(number: int) -> bytes:
    """A number as postcard writes it."""
    rest = number >> 7
    return bytes([number & 0x7F | 0x80]) + varint(rest) if rest else bytes([number])


class Reader:
    """Takes one value after another from the start of `data`. Only the shortest form of each is read."""

    def __init__(self, data: bytes):
        self._data, self._at = data, 0

    @property
    def is_done(self) -> bool:
        return self._at == len(self._data)

    def fixed(self, size: int = 32) -> bytes:
        """Bytes of a known size, by default a digest or a key."""
        start, self._at = self._at, self._at + size
        require(self._at <= len(self._data), "it ends too soon")
        return self._data[start : self._at]

    def number(self) -> int:
        """A LEB128 varint."""
        value = 0
        for shift in range(0, 64, 7):
            [byte] = self.fixed(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                break
        is_shortest = byte < 0x80 and (byte > 0 or shift == 0)
        require(is_shortest and value < 1 << 64, "a number is malformed")
        return value

    def blob(self) -> bytes:
        """A text or other bytes, after their length."""
        return self.fixed(self.number())

    def several(self, one: Callable[[], T]) -> list[T]:
        """A list, after its length."""
        return [one() for _ in range(self.number())]
