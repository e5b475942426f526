"""Checking a page proof (rule P7), and cutting that of one transaction out of it (rule P8)."""

from base64 import b64encode
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby

from .batch import LENGTH_BYTES, bodies, chunk_size, length_and_count, page_size, split
from .cluster import Code
from .fingerprints import Fingerprinter, prints_of
from .hashing import Branch, join, whole_branch
from .untrusted import Json, as_base64, as_digest, as_object, as_path, require


class Pages:
    """The opened pages of a batch. Making one verifies `proof`.

    If `header` is ordered, which the caller must check, then every validator will read each of the
    `claimed` transactions at its index.
    """

    def __init__(self, code: Code, header: Json, claimed: Mapping[int, bytes], proof: Json):
        as_object(proof, ["bytes", "path", "fingerprints"])
        length, count = length_and_count(header)
        given, table = as_base64(proof["bytes"]), LENGTH_BYTES * (max(claimed) + 1)
        require(max(claimed) < count and table <= len(given), "the batch has no such index")
        found = {i: body for i, body in bodies(given[:table], count, length) if i in claimed}
        fits = all(i in found and len(found[i]) == len(data) for i, data in claimed.items())
        require(fits, "the batch has no transaction of that length at that index")

        self._length, self._bodies = length, found
        self._chunk_size, self._page_size = chunk_size(code, length), page_size(length)
        self._width = -(-self._chunk_size // self._page_size)
        self._pages = self._restore(claimed, given)
        root = as_digest(header["root"])
        self._check_root(code, root, iter(as_path(proof["path"])))

        fingerprinter = Fingerprinter(code, length, root)
        size, others = fingerprinter.size, as_base64(proof["fingerprints"])
        unopened = self._unopened(self._pages)
        require(len(others) == len(unopened) * size, "the fingerprints have a wrong size")
        every = split(fingerprinter.of(self._pages.values()) + others, size)
        self._fingerprints = dict(zip([*self._pages, *unopened], every, strict=True))
        rows = (self._fingerprints.get(it, bytes(size)) for it in range(code.k * self._width))
        prints = prints_of(code, b"".join(rows))
        require(prints == as_digest(header["prints"]), "the batch does not have these fingerprints")

    def proof(self, index: int) -> Json:
        """The proof of one of the claimed transactions alone."""
        body, data, path = self._bodies[index], b"", []
        opened = self._opened([index])
        for number in opened:
            span = self._span(number)
            page = self._pages[number][: self._length - span.start]
            data += page[: max(0, body.start - span.start)] + page[max(0, body.stop - span.start) :]
        chunks = self._by_chunk(opened)
        for chunk, numbers in chunks.items():
            path += self._page_trees[chunk].joint_path(it % self._width for it in numbers)
        path += self._chunk_tree.joint_path(chunks)
        fingerprints = b"".join(self._fingerprints[it] for it in self._unopened(opened))
        return {
            "bytes": b64encode(data).decode(),
            "path": [sibling.hex() for sibling in path],
            "fingerprints": b64encode(fingerprints).decode(),
        }

    def _restore(self, claimed: Mapping[int, bytes], given: bytes) -> dict[int, bytes]:
        """The opened pages, from the `given` bytes, the transactions, and zeros for padding."""
        spans = {number: self._span(number) for number in self._opened(claimed)}
        # Where each opened page starts when they are joined. A body lies in consecutive ones.
        offsets, size = {}, 0
        for number, span in spans.items():
            offsets[number], size = size, size + len(span)
        parts: list[bytes] = []
        taken = joined = 0
        for index, body in self._bodies.items():
            first = self._page_at(body.start)
            gap = offsets[first] + body.start - spans[first].start - joined
            parts += given[taken : taken + gap], claimed[index]
            taken, joined = taken + gap, joined + gap + len(body)
        padding = max(0, spans[max(spans)].stop - self._length)
        needed = taken + size - padding - joined
        require(len(given) >= needed, "the pages have too few bytes")
        require(len(given) <= needed, "the pages have too many bytes")
        whole = b"".join([*parts, given[taken:], bytes(padding)])
        return {it: whole[at : at + len(spans[it])] for it, at in offsets.items()}

    def _check_root(self, code: Code, root: bytes, path: Iterator[bytes]) -> None:
        self._page_trees = {
            chunk: Branch({it % self._width: self._pages[it] for it in numbers}, self._width, path)
            for chunk, numbers in self._by_chunk(self._pages).items()
        }
        leaves = {chunk: join(self._length, it.root) for chunk, it in self._page_trees.items()}
        self._chunk_tree = whole_branch(leaves, code.n, path)
        require(self._chunk_tree.root == root, "the pages are not under the root")

    def _page_at(self, offset: int) -> int:
        chunk, within = divmod(offset, self._chunk_size)
        return chunk * self._width + within // self._page_size

    def _span(self, number: int) -> range:
        chunk, page = divmod(number, self._width)
        start = chunk * self._chunk_size + page * self._page_size
        return range(start, min(start + self._page_size, (chunk + 1) * self._chunk_size))

    def _opened(self, indices: Iterable[int]) -> list[int]:
        """The numbers of the pages that a proof of `indices` opens, rising."""
        indices = sorted(indices)
        spans = [range(LENGTH_BYTES * (indices[-1] + 1))]
        for index in indices:
            body = self._bodies[index]
            spans.append(
                range(spans.pop().start, body.stop) if spans[-1].stop == body.start else body
            )
        runs = (range(self._page_at(it.start), self._page_at(it[-1]) + 1) for it in spans)
        return sorted(set().union(*runs))

    def _unopened(self, opened: Iterable[int]) -> list[int]:
        return sorted(set(range(self._page_at(self._length - 1) + 1)).difference(opened))

    def _by_chunk(self, numbers: Iterable[int]) -> dict[int, list[int]]:
        return {chunk: [*its] for chunk, its in groupby(numbers, lambda it: it // self._width)}
