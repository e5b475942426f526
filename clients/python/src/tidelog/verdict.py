"""Judging a batch from k of its chunks with both paths (rule F6)."""

from .batch import chunk_leaf, chunk_size, page_size, root_of, split
from .cluster import Cluster
from .erasure import decode
from .fingerprints import Fingerprinter, prints_of
from .hashing import path_root
from .untrusted import as_base64, as_digest, as_number, as_path, require


def judge(cluster: Cluster, header: dict, chunks: list) -> bytes | None:
    """The batch of an ordered `header` if it is clean or mended, and None if it is invalid."""
    length, root, prints = header["length"], as_digest(header["root"]), as_digest(header["prints"])
    fingerprinter, held = Fingerprinter(cluster, length, root), {}

    def row(data: bytes) -> bytes:
        return b"".join(map(fingerprinter.of, split(data, page_size(length))))

    for holder, chunk in chunks:
        data, place = as_base64(chunk["data"]), (as_number(holder), cluster.n)
        fits = (
            0 < len(data) == chunk_size(cluster, length)
            and path_root(chunk_leaf(data, length), *place, as_path(chunk["path"])) == root
            and path_root(row(data), *place, as_path(chunk["row_path"])) == prints
        )
        require(fits, f"chunk {holder} is not under both roots of its header")
        held[holder] = data
    require(len(held) >= cluster.k, f"{len(held)} chunks are given, and {cluster.k} are needed")

    decoded = decode(cluster.n, dict(sorted(held.items())[: cluster.k]))
    batch = b"".join(decoded)[:length]
    # A clean batch is valid whatever its `prints` says.
    valid = root_of(cluster, batch) == root or prints_of(cluster, [*map(row, decoded)]) == prints
    return batch if valid else None
