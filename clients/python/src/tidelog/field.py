"""The field of rule F4, on arrays of symbols.

Coding chunks and taking fingerprints are both products of matrices over this field, so `product` is
the only loop over a batch's bytes, and it runs inside NumPy.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

Symbols = NDArray[np.uint16]

MODULUS = 0x1002D
CANTOR_BASIS = "0001 ACCA 3C0E 163E C582 ED2E 914C 4012 6C98 10D8 6A72 B900 FDB8 FB34 FF38 991E"
ORDER = 0xFFFF
# How many products are held at a time: few enough to stay in the processor's cache.
BLOCK = 1 << 16


@cache
def _tables() -> tuple[Symbols, NDArray[np.intp]]:
    """The symbol of each power of x, and the logarithm of each symbol.

    Zero gets a logarithm so large that any sum with it lands among zeros, and needs no branch.
    """
    polynomials = [0]
    for member in CANTOR_BASIS.split():
        polynomials += [int(member, 16) ^ other for other in polynomials]
    cycle, polynomial = [], 1
    for _ in range(ORDER):
        cycle.append(polynomial)
        polynomial = polynomial << 1 ^ (MODULUS if polynomial >> 15 else 0)
    powers = np.argsort(polynomials).astype(np.uint16)[cycle]
    logarithms = np.full(ORDER + 1, 2 * ORDER, np.intp)
    logarithms[powers] = np.arange(ORDER)
    return np.concatenate([powers, powers, np.zeros(2 * ORDER + 1, np.uint16)]), logarithms


def multiply(a: Symbols, b: Symbols) -> Symbols:
    """The products, symbol by symbol."""
    powers, logarithms = _tables()
    return powers.take(logarithms.take(a) + logarithms.take(b))


def divide(a: Symbols, b: Symbols) -> Symbols:
    """The quotients, symbol by symbol. No symbol of `b` is 0."""
    powers, logarithms = _tables()
    return powers.take(logarithms.take(a) + ORDER - logarithms.take(b))


def product(left: Symbols, right: Symbols) -> Symbols:
    """The product of two matrices."""
    powers, logarithms = _tables()
    inner, columns = right.shape
    result = np.empty((len(left), columns), np.uint16)
    width = max(1, min(columns, BLOCK // inner))
    height = max(1, BLOCK // (inner * width))
    for x in range(0, columns, width):
        strip = logarithms.take(right[:, x : x + width])
        for y in range(0, len(left), height):
            terms = powers.take(logarithms.take(left[y : y + height, :, None]) + strip)
            result[y : y + height, x : x + width] = np.bitwise_xor.reduce(terms, axis=1)
    return result


def to_symbols(data: bytes, group: int) -> Symbols:
    """The symbols of `data`, which has the low bytes of each `group` of them before the high."""
    halves = np.frombuffer(data, np.uint8).reshape(-1, 2, group).astype(np.uint16)
    symbols: Symbols = halves[:, 0] | halves[:, 1] << np.uint16(8)
    return symbols.ravel()


def to_bytes(symbols: Symbols, group: int) -> bytes:
    """The inverse of `to_symbols`."""
    groups = symbols.reshape(-1, 1, group)
    return np.concatenate([groups, groups >> 8], axis=1).astype(np.uint8).tobytes()
