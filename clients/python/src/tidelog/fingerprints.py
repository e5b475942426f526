"""Fingerprints of pages (rule P3), and the root of a codeword of their rows (rules P4 and P5)."""

from collections.abc import Sequence
from functools import reduce
from operator import getitem, xor

from .batch import split
from .cluster import Cluster
from .erasure import GROUP_BYTES, HALF, encode, multiply, span
from .hashing import digest, tree_root

DEGREE = 8
ELEMENT_BYTES = 2 * DEGREE
CONSTANT_TERM = 0x010C


class Fingerprinter:
    """Takes the fingerprints of the batch with this length and root."""

    def __init__(self, cluster: Cluster, length: int, root: bytes):
        count = 1 + -(-cluster.n // 128)
        points = (digest(b"tidelog/point/", cluster.n, length, root, i) for i in range(count))
        self._points = [_products(point[:ELEMENT_BYTES]) for point in points]
        self.size = count * ELEMENT_BYTES

    def of(self, page: bytes) -> bytes:
        """The page's value at each point, joined."""
        elements, values = [int.from_bytes(it) for it in _elements(page)], []
        for tables in self._points:
            value = bytes(ELEMENT_BYTES)
            for element in elements:
                value = reduce(xor, map(getitem, tables, value), element).to_bytes(ELEMENT_BYTES)
            values.append(value)
        return b"".join(values)


def prints_of(cluster: Cluster, data_rows: Sequence[bytes]) -> bytes:
    """The `prints` of the codeword with these k rows."""
    coded = encode(cluster.n, [_groups(row) for row in data_rows])
    return tree_root([b"".join(_elements(row))[: len(data_rows[0])] for row in coded])


def _products(factor: bytes) -> list[list[int]]:
    """For each byte of an element and each value of it, what that adds to the product."""
    symbols, lows, highs = [factor[t] | factor[DEGREE + t] << 8 for t in range(DEGREE)], [], []
    for _ in range(DEGREE):
        by_bit = [_written([multiply(it, 1 << bit) for it in symbols]) for bit in range(16)]
        lows.append(span(by_bit[:8]))
        highs.append(span(by_bit[8:]))
        # Times y, where y⁸ = y³ + y + the constant term.
        overflow = symbols.pop()
        symbols.insert(0, multiply(overflow, CONSTANT_TERM))
        symbols[1] ^= overflow
        symbols[3] ^= overflow
    return lows + highs


def _written(symbols: Sequence[int]) -> int:
    return int.from_bytes(bytes(it >> shift & 0xFF for shift in (0, 8) for it in symbols))


def _elements(groups: bytes) -> list[bytes]:
    """The elements in bytes of the code's layout, each as it is written on its own."""
    return [
        group[at : at + DEGREE] + group[HALF + at : HALF + at + DEGREE]
        for group in split(groups, GROUP_BYTES)
        for at in range(0, HALF, DEGREE)
    ]


def _groups(row: bytes) -> bytes:
    """The inverse of `_elements`, filled up with zeros to whole groups."""
    fours = (split(it.ljust(GROUP_BYTES, b"\0"), DEGREE) for it in split(row, GROUP_BYTES))
    return b"".join(half for halves in fours for half in halves[0::2] + halves[1::2])
