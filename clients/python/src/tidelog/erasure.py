"""The field and the Reed-Solomon code of rule F4.

Multiplying by a constant is linear over the bits. So for a whole chunk it is four table look-ups,
which `bytes.translate` does, and a few xors of long integers. No loop runs over symbols.
"""

from collections.abc import Mapping, Sequence
from functools import cache

MODULUS = 0x1002D
CANTOR_BASIS = bytes.fromhex("0001ACCA3C0E163EC582ED2E914C40126C9810D86A72B900FDB8FB34FF38991E")
GROUP_BYTES = 64
HALF = GROUP_BYTES // 2
ORDER = 0xFFFF


def span(basis: Sequence[int]) -> list[int]:
    """At each index, the sum of the members of `basis` whose bits are set in it."""
    sums = [0]
    for member in basis:
        sums += [member ^ other for other in sums]
    return sums


@cache
def _tables() -> tuple[list[int], list[int]]:
    """The symbol of each power of x, and the power of each symbol but 0."""
    polynomials = span([int.from_bytes(CANTOR_BASIS[at : at + 2], "big") for at in range(0, 32, 2)])
    symbols = {polynomial: symbol for symbol, polynomial in enumerate(polynomials)}
    powers, logarithms, polynomial = [], [0] * (ORDER + 1), 1
    for exponent in range(ORDER):
        powers.append(symbols[polynomial])
        logarithms[powers[-1]] = exponent
        polynomial = polynomial << 1 ^ (MODULUS if polynomial >> 15 else 0)
    return powers, logarithms


def multiply(a: int, b: int) -> int:
    """The product of two symbols."""
    powers, logarithms = _tables()
    return a and b and powers[(logarithms[a] + logarithms[b]) % ORDER]


def divide(a: int, b: int) -> int:
    """The quotient of two symbols, of which the second is not 0."""
    powers, logarithms = _tables()
    return a and powers[(logarithms[a] - logarithms[b]) % ORDER]


def coefficients(n: int, k: int, index: int) -> list[int]:
    """What each data chunk is multiplied by to make chunk `index`."""
    if index < k:
        return [int(j == index) for j in range(k)]
    data, parity, i = 1 << (k - 1).bit_length(), 1 << (n - k - 1).bit_length(), index - k
    t = min(data, parity)
    places = [(t + i) ^ j if data < parity else i ^ (t + j) for j in range(k)]
    return [divide(z // t, z) for z in places]


def encode(n: int, data: Sequence[bytes]) -> list[bytes]:
    """All n chunks, from the k data chunks."""
    k = len(data)
    return [*data, *_combine([coefficients(n, k, index) for index in range(k, n)], data)]


def decode(n: int, chunks: Mapping[int, bytes]) -> list[bytes]:
    """The k data chunks of the codeword through k `chunks`, which are given by index."""
    k = len(chunks)
    # Gauss-Jordan elimination, which leaves the inverse in the right half of the rows.
    rows = [coefficients(n, k, index) + coefficients(n, k, at) for at, index in enumerate(chunks)]
    for column in range(k):
        pivot = rows.pop(next(at for at in range(column, k) if rows[at][column]))
        pivot = [divide(it, pivot[column]) for it in pivot]
        for row in rows:
            if factor := row[column]:
                row[:] = [it ^ multiply(factor, other) for it, other in zip(row, pivot)]
        rows.insert(column, pivot)
    return _combine([row[k:] for row in rows], list(chunks.values()))


@cache
def _look_ups(factor: int) -> list[bytes]:
    """What a symbol's low byte adds to the product's low and high byte, and then its high byte."""
    halves = (span([multiply(factor, 1 << bit) for bit in range(at, at + 8)]) for at in (0, 8))
    return [bytes(it >> shift & 0xFF for it in products) for products in halves for shift in (0, 8)]


def _combine(matrix: Sequence[Sequence[int]], chunks: Sequence[bytes]) -> list[bytes]:
    """For each row of `matrix`, the sum of the chunks times its symbols."""
    size = len(chunks[0])

    def plane(chunk, first):
        return b"".join(chunk[at : at + HALF] for at in range(first, size, GROUP_BYTES))

    planes, sums = [(plane(chunk, 0), plane(chunk, HALF)) for chunk in chunks], []
    for row in matrix:
        lows = highs = 0
        for factor, (low, high) in zip(row, planes):
            a, b, c, d = _look_ups(factor)
            lows ^= int.from_bytes(low.translate(a)) ^ int.from_bytes(high.translate(c))
            highs ^= int.from_bytes(low.translate(b)) ^ int.from_bytes(high.translate(d))
        low, high = lows.to_bytes(size // 2), highs.to_bytes(size // 2)
        halves = (it[at : at + HALF] for at in range(0, size // 2, HALF) for it in (low, high))
        sums.append(b"".join(halves))
    return sums
