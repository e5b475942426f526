"""Hashes (rule F1) and trees (rule F2)."""

from collections.abc import Iterator, Mapping, Sequence
from hashlib import sha256

ZERO = bytes(32)


def join(*fields: bytes | int) -> bytes:
    """Bytes as they are, and every integer as 8 bytes, big-endian."""
    return b"".join(f.to_bytes(8, "big") if isinstance(f, int) else f for f in fields)


def digest(*fields: bytes | int) -> bytes:
    """The hash of the fields, joined."""
    return sha256(join(*fields)).digest()


def _left_size(size: int) -> int:
    """The largest power of two that is less than `size`."""
    return 1 << (size - 1).bit_length() - 1


def tree_root(leaves: Sequence[bytes]) -> bytes:
    """The root of the tree whose leaves hold `leaves`."""
    if not leaves:
        return digest()
    if len(leaves) == 1:
        return digest(b"\x00", leaves[0])
    left = _left_size(len(leaves))
    return digest(b"\x01", tree_root(leaves[:left]), tree_root(leaves[left:]))


def path_root(leaf: bytes, index: int, size: int, path: Sequence[bytes]) -> bytes | None:
    """The root to which `path` leads from `leaf`, or None if it does not fit index and size."""
    if not 0 <= index < size or (size == 1) != (not path):
        return None
    if size == 1:
        return digest(b"\x00", leaf)
    left, (*below, sibling) = _left_size(size), path
    if index < left:
        inner = path_root(leaf, index, left, below)
        return inner and digest(b"\x01", inner, sibling)
    inner = path_root(leaf, index - left, size - left, below)
    return inner and digest(b"\x01", sibling, inner)


def joint_path_root(leaves: Mapping[int, bytes], size: int, path: Iterator[bytes]) -> bytes:
    """The root to which the start of `path` leads from `leaves`, which are given by index."""
    known = {index: digest(b"\x00", leaf) for index, leaf in leaves.items()}
    while size > 1:
        above = {}
        for parent in sorted({index // 2 for index in known}):
            pair = [known.get(it) or next(path, None) for it in range(size)[2 * parent :][:2]]
            if None in pair:
                raise ValueError("the path is too short")
            above[parent] = digest(b"\x01", *pair) if len(pair) == 2 else pair[0]
        known, size = above, -(-size // 2)
    return known[0]
