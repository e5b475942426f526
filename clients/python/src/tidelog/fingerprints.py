"""Fingerprints of pages (rule P3), and the root of a codeword of their rows (rules P4 and P5).

Multiplying an element by a point is linear over the symbols: a matrix of 8 by 8. So a page's whole
fingerprint is linear in its symbols too, and those of many pages are one product of matrices.
"""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from .batch import page_size, split
from .cluster import Code
from .erasure import GROUP_SYMBOLS, encode
from .field import Symbols, product, to_bytes, to_symbols
from .hashing import digest, tree_root

DEGREE = 8
ELEMENT_BYTES = 2 * DEGREE
# Row t is y times yᵗ, where y⁸ = y³ + y + 0x010C.
TIMES_Y = np.eye(DEGREE, k=1, dtype=np.uint16)
TIMES_Y[-1, [0, 1, 3]] = 0x010C, 1, 1


class Fingerprinter:
    """Takes the fingerprints of the batch with this length and root."""

    def __init__(self, code: Code, length: int, root: bytes):
        count = 1 + -(-code.n // 128)
        points = (digest(b"tidelog/point/", code.n, length, root, i) for i in range(count))
        self._page_size = page_size(length)
        self._weights = np.hstack([_weights(it[:ELEMENT_BYTES], self._page_size) for it in points])
        self.size = count * ELEMENT_BYTES

    def of(self, pages: Iterable[bytes]) -> bytes:
        """The fingerprints of `pages`, joined."""
        # Zeros in front leave a page's value as it is.
        whole = b"".join(page.rjust(self._page_size, b"\0") for page in pages)
        symbols = to_symbols(whole, GROUP_SYMBOLS).reshape(-1, len(self._weights))
        # NumPy is fastest along the last axis, so that gets the many pages.
        return to_bytes(product(self._weights.T, symbols.T).T, DEGREE)

    def row(self, chunk: bytes) -> bytes:
        """The fingerprints of a chunk's pages, joined."""
        return self.of(split(chunk, self._page_size))


def prints_of(code: Code, data_rows: bytes) -> bytes:
    """The `prints` of the codeword whose first k rows, joined, are `data_rows`."""
    return _prints(code.n, code.k, data_rows)


# This and the weights are the same for all receipts of a batch.
@lru_cache(maxsize=4)
def _prints(n: int, k: int, data_rows: bytes) -> bytes:
    return tree_root(split(encode(n, k, data_rows, DEGREE), len(data_rows) // k))


@lru_cache(maxsize=8)
def _weights(point: bytes, page_bytes: int) -> Symbols:
    """What each symbol of a page adds to the page's value at `point`, for each unit of it."""
    rows = [to_symbols(point, DEGREE)[None]]
    while len(rows) < DEGREE:
        rows.append(product(rows[-1], TIMES_Y))
    # The last element counts once, the one before it times the point, and so on.
    weights, power = np.eye(DEGREE, dtype=np.uint16), np.vstack(rows)
    while 2 * len(weights) < page_bytes:
        both = product(np.vstack([power, weights]), power)
        weights, power = np.vstack([both[DEGREE:], weights]), both[:DEGREE]
    return weights
