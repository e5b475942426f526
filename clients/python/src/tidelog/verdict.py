"""Judging a batch from its bytes, or from k of its chunks with both paths (rule F6)."""

from typing import Any

from .batch import chunk_leaf, chunk_size, length_and_count, root_of, split
from .cluster import Code
from .erasure import decode
from .fingerprints import Fingerprinter, prints_of
from .hashing import path_root
from .untrusted import Json, as_base64, as_digest, as_list, as_number, as_object, as_path, require


def judge_whole(code: Code, slot: int, header: Json, body: Json) -> bytes:
    """The batch that `body` shows for the `header` at `slot`. An invalid one has no bytes."""
    length, _ = length_and_count(header)
    if "chunks" in body:
        return judge(code, header, as_list(as_object(body, ["chunks"])["chunks"])) or b""
    batch = as_base64(as_object(body, ["batch"])["batch"])
    clean = len(batch) == length and root_of(code, batch) == as_digest(header["root"])
    require(clean, f"that is not the batch of slot {slot}")
    return batch


def judge(code: Code, header: Json, chunks: list[Any]) -> bytes | None:
    """The batch of an ordered `header` if it is clean or mended, and None if it is invalid."""
    length, root, prints = header["length"], as_digest(header["root"]), as_digest(header["prints"])
    row, size, held = Fingerprinter(code, length, root).row, chunk_size(code, length), {}
    for holder, chunk in chunks:
        as_object(chunk, ["data", "path", "row_path"])
        data, place = as_base64(chunk["data"]), (as_number(holder), code.n)
        fits = (
            0 < len(data) == size
            and path_root(chunk_leaf(data, length), *place, as_path(chunk["path"])) == root
            and path_root(row(data), *place, as_path(chunk["row_path"])) == prints
        )
        require(fits, f"chunk {holder} is not under both roots of its header")
        held[holder] = data
    require(len(held) >= code.k, f"{len(held)} chunks are given, and {code.k} are needed")

    decoded = decode(code.n, dict(sorted(held.items())[: code.k]))
    batch = decoded[:length]
    # A clean batch is valid whatever its `prints` says.
    if root_of(code, batch) == root:
        return batch
    return batch if prints_of(code, b"".join(map(row, split(decoded, size)))) == prints else None
