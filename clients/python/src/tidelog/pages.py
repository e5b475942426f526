"""Checking page proofs (rule P7)."""

from collections import defaultdict
from collections.abc import Mapping
from io import BytesIO

from .batch import LENGTH_BYTES, bodies, chunk_size, page_size, split
from .cluster import Cluster
from .fingerprints import Fingerprinter, prints_of
from .hashing import join, joint_path_root
from .untrusted import as_base64, as_digest, as_number, as_object, as_path, require

MAX_BATCH_BYTES = 8_000_000


def check_pages(cluster: Cluster, header: dict, claimed: Mapping[int, bytes], proof: dict) -> None:
    """Requires that every validator will read each of the `claimed` transactions at its index.

    That holds only if `header` is ordered, which the caller must check.
    """
    as_object(proof, ["bytes", "path", "fingerprints"])
    length, count = as_number(header["length"]), as_number(header["count"])
    require(4 * count <= length <= MAX_BATCH_BYTES, "the header is not well formed")
    given, listed = as_base64(proof["bytes"]), max(claimed) + 1
    table = range(LENGTH_BYTES * listed)
    require(listed <= count and len(table) <= len(given), "the batch has no such index")
    found = dict(bodies(given[: len(table)], count, length))
    fits = all(index in found and len(found[index]) == len(it) for index, it in claimed.items())
    require(fits, "the batch has no transaction of that length at that index")

    size, step = chunk_size(cluster, length), page_size(length)
    starts, width = range(0, cluster.k * size, size), -(-size // step)
    spans = [range(it + at, it + min(at + step, size)) for it in starts for at in range(0, size, step)]
    wanted = [table, *(found[index] for index in claimed)]
    opened = {n: span for n, span in enumerate(spans) if any(_overlap(span, it) for it in wanted)}
    own = [(found[index], claimed[index]) for index in sorted(claimed)]
    pages = _restore(opened, own, given, length)

    root = as_digest(header["root"])
    path = as_path(proof["path"])
    require(_root(cluster, length, width, pages, path) == root, "the pages are not under the root")

    fingerprinter = Fingerprinter(cluster, length, root)
    others = as_base64(proof["fingerprints"])
    unopened = [n for n, span in enumerate(spans) if n not in opened and span.start < length]
    require(len(others) == len(unopened) * fingerprinter.size, "the fingerprints have a wrong size")
    known = dict(zip(unopened, split(others, fingerprinter.size)))
    known |= {number: fingerprinter.of(page) for number, page in pages.items()}
    joined = b"".join(known.get(n, bytes(fingerprinter.size)) for n in range(len(spans)))
    prints = prints_of(cluster, split(joined, width * fingerprinter.size))
    require(prints == as_digest(header["prints"]), "the batch does not have these fingerprints")


def _overlap(one: range, other: range) -> range:
    return range(max(one.start, other.start), min(one.stop, other.stop))


def _restore(
    opened: Mapping[int, range], own: list[tuple[range, bytes]], given: bytes, length: int
) -> dict[int, bytes]:
    """The opened pages, from the `given` bytes, the `own` transactions and zeros for padding."""
    rest, pages = BytesIO(given), {}
    for number, span in opened.items():
        page, filled = b"", _overlap(span, range(length))
        for body, transaction in own:
            if part := _overlap(span, body):
                page += _read(rest, part.start - span.start - len(page))
                page += transaction[part.start - body.start : part.stop - body.start]
        pages[number] = (page + _read(rest, len(filled) - len(page))).ljust(len(span), b"\0")
    require(not rest.read(1), "the pages have too many bytes")
    return pages


def _read(stream: BytesIO, count: int) -> bytes:
    data = stream.read(count)
    require(len(data) == count, "the pages have too few bytes")
    return data


def _root(
    cluster: Cluster, length: int, width: int, pages: Mapping[int, bytes], path: list[bytes]
) -> bytes:
    chunks, siblings = defaultdict(dict), iter(path)
    for number, page in pages.items():
        chunks[number // width][number % width] = page
    leaves = {i: join(length, joint_path_root(it, width, siblings)) for i, it in chunks.items()}
    root = joint_path_root(leaves, cluster.n, siblings)
    require(next(siblings, None) is None, "the path is too long")
    return root
