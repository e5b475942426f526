"""Hashes (rule F1) and trees (rule F2)."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from hashlib import sha256

ZERO = bytes(32)


def join(*fields: bytes | int) -> bytes:
    """Bytes as they are, and every integer as 8 bytes, big-endian."""
    return b"".join(f.to_bytes(8, "big") if isinstance(f, int) else f for f in fields)


def digest(*fields: bytes | int) -> bytes:
    """The hash of the fields, joined."""
    return sha256(join(*fields)).digest()


class Branch:
    """The part of a tree of `size` leaves that lies above some of them, with its siblings.

    `leaves` are given by index. Their joint path is taken from the start of `path`.
    """

    def __init__(self, leaves: Mapping[int, bytes], size: int, path: Iterator[bytes]):
        if not 0 <= min(leaves) <= max(leaves) < size:
            raise ValueError("the tree has no such leaf")
        level = {index: sha256(b"\x00" + leaf).digest() for index, leaf in leaves.items()}
        self._levels: list[dict[int, bytes]] = []
        while size > 1:
            above = {}
            for parent in sorted({index >> 1 for index in level}):
                left, right = 2 * parent, 2 * parent + 1
                if right == size:
                    above[parent] = level[left]
                    continue
                if left not in level or right not in level:
                    if (sibling := next(path, None)) is None:
                        raise ValueError("the path is too short")
                    level[right if left in level else left] = sibling
                above[parent] = sha256(b"\x01" + level[left] + level[right]).digest()
            self._levels.append(level)
            level, size = above, (size + 1) >> 1
        self.root = level[0]

    def joint_path(self, indices: Iterable[int]) -> list[bytes]:
        """The joint path of some of its leaves."""
        known, path = set(indices), []
        for level in self._levels:
            path += [
                level[it ^ 1] for it in sorted(known) if it ^ 1 in level and it ^ 1 not in known
            ]
            known = {index >> 1 for index in known}
        return path


def whole_branch(leaves: Mapping[int, bytes], size: int, path: Iterable[bytes]) -> Branch:
    """The branch of `leaves`, whose joint path must be all that is left of `path`."""
    siblings = iter(path)
    branch = Branch(leaves, size, siblings)
    if next(siblings, None) is not None:
        raise ValueError("the path is too long")
    return branch


def tree_root(leaves: Sequence[bytes]) -> bytes:
    """The root of the tree whose leaves hold `leaves`."""
    return whole_branch(dict(enumerate(leaves)), len(leaves), []).root if leaves else digest()


def path_root(leaf: bytes, index: int, size: int, path: Sequence[bytes]) -> bytes:
    """The root to which `path` leads from `leaf`. It must fit `index` and `size`."""
    return whole_branch({index: leaf}, size, path).root
