"""The Reed-Solomon code of rule F4."""

from collections.abc import Mapping
from functools import cache

import numpy as np

from .field import Symbols, divide, multiply, product, to_bytes, to_symbols

GROUP_SYMBOLS = 32
GROUP_BYTES = 2 * GROUP_SYMBOLS


@cache
def parity_matrix(n: int, k: int) -> Symbols:
    """M: what each data chunk is multiplied by to make each parity chunk."""
    data, parity = 1 << (k - 1).bit_length(), 1 << (n - k - 1).bit_length()
    t = min(data, parity)
    i, j = np.indices((n - k, k))
    z = (t + i) ^ j if data < parity else i ^ (t + j)
    return divide((z // t).astype(np.uint16), z.astype(np.uint16))


def encode(n: int, k: int, data: bytes, group: int = GROUP_SYMBOLS) -> bytes:
    """All n pieces of a codeword, joined, from the first k. Rows have groups of another size."""
    symbols = to_symbols(data, group).reshape(k, -1)
    return data + to_bytes(product(parity_matrix(n, k), symbols), group)


def decode(n: int, chunks: Mapping[int, bytes]) -> bytes:
    """The data chunks, joined, of the codeword through k `chunks`, which are given by index."""
    k = len(chunks)
    identity = np.eye(k, dtype=np.uint16)
    # Gauss-Jordan elimination, which leaves the inverse in the right half of the rows.
    rows = np.hstack([np.vstack([identity, parity_matrix(n, k)])[list(chunks)], identity])
    for column in range(k):
        found = column + np.flatnonzero(rows[column:, column])[0]
        pivot = divide(rows[found], rows[found, column])
        rows[found] = rows[column]
        rows ^= multiply(rows[:, column, None], pivot)
        rows[column] = pivot
    symbols = to_symbols(b"".join(chunks.values()), GROUP_SYMBOLS).reshape(k, -1)
    return to_bytes(product(rows[:, k:], symbols), GROUP_SYMBOLS)
