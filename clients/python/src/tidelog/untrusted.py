"""Reading JSON that a liar may have written."""

from collections.abc import Iterator
from contextlib import contextmanager

from .hashing import ZERO


class Unproven(Exception):
    """A receipt, or a validator's answer, does not prove what it claims."""


@contextmanager
def untrusted() -> Iterator[None]:
    """While this lasts, JSON of the wrong shape is one more way of proving nothing."""
    try:
        yield
    except (LookupError, TypeError, ValueError) as error:
        raise Unproven(f"it is malformed: {error!r}") from error


def require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise Unproven(otherwise)


def as_number(value: object) -> int:
    require(type(value) is int and 0 <= value < 1 << 64, f"{value!r} is not a number")
    return value


def as_digest(text: str) -> bytes:
    # Fields are hashed with nothing between them, so one of another length could borrow bytes.
    value = bytes.fromhex(text)
    require(len(value) == len(ZERO), f"{text!r} is not a digest")
    return value


def as_path(siblings: list[str]) -> list[bytes]:
    return [as_digest(sibling) for sibling in siblings]
