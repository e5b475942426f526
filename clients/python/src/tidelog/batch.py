"""A batch's framing (rule F3), and the root of its chunks (rules F4 and P2)."""

from collections.abc import Iterator

from .cluster import Code
from .erasure import GROUP_BYTES, encode
from .hashing import ZERO, join, tree_root
from .untrusted import Json, as_number, require

LENGTH_BYTES = 3
MAX_TRANSACTION_BYTES = 1_000_000
MAX_BATCH_BYTES = 8_000_000


def check_size(transaction: bytes) -> None:
    """Refuses what no validator would take."""
    if not isinstance(transaction, bytes):
        raise TypeError(f"a transaction is bytes, not {type(transaction).__name__}: encode it")
    if not 1 <= (size := len(transaction)) <= MAX_TRANSACTION_BYTES:
        raise ValueError(f"a transaction has 1 to {MAX_TRANSACTION_BYTES:,} bytes, not {size:,}")


def length_and_count(header: Json) -> tuple[int, int]:
    """Those of a header that is well formed."""
    length, count = as_number(header["length"]), as_number(header["count"])
    require(4 * count <= length <= MAX_BATCH_BYTES, "the header is not well formed")
    return length, count


def transactions(batch: bytes, count: int) -> Iterator[tuple[int, bytes]]:
    """Each transaction of a batch of `count` indices, with its index. Empty ones are left out."""
    for index, body in bodies(batch[: LENGTH_BYTES * count], count, len(batch)):
        yield index, batch[body.start : body.stop]


def bodies(table: bytes, count: int, size: int) -> Iterator[tuple[int, range]]:
    """Where each transaction whose length is in `table` lies in a batch of `size` bytes (rule P1)."""
    end = LENGTH_BYTES * count
    for index, length in enumerate(map(int.from_bytes, split(table, LENGTH_BYTES))):
        end += length
        if 1 <= length <= MAX_TRANSACTION_BYTES and end <= size:
            yield index, range(end - length, end)


def chunk_size(code: Code, length: int) -> int:
    """S: the size of every chunk of a batch of `length` bytes."""
    return -(-length // (code.k * GROUP_BYTES)) * GROUP_BYTES


def page_size(length: int) -> int:
    """P: the size of the pages of a batch of `length` bytes. A chunk's last may be shorter."""
    size = GROUP_BYTES
    while size * size < 16 * length:
        size *= 2
    return size


def chunk_leaf(chunk: bytes, length: int) -> bytes:
    """What the tree under a header's `root` holds for a chunk."""
    return join(length, tree_root(split(chunk, page_size(length))))


def root_of(code: Code, batch: bytes) -> bytes:
    """The `root` of the header of a clean batch."""
    if not batch:
        return ZERO
    size = chunk_size(code, len(batch))
    chunks = split(encode(code.n, code.k, batch.ljust(code.k * size, b"\0")), size)
    return tree_root([chunk_leaf(chunk, len(batch)) for chunk in chunks])


def split(data: bytes, size: int) -> list[bytes]:
    """`data` in pieces of `size`, of which the last may be shorter."""
    return [data[at : at + size] for at in range(0, len(data), size)]
