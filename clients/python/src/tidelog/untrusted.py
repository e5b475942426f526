"""Reading JSON that a liar may have written.

Each value has one form. A receipt that is accepted here in a form that other verifiers refuse would
be worthless to its holder, and a liar could hand out such receipts on purpose.
"""

from base64 import b64decode, b64encode
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from .hashing import ZERO


class Unproven(Exception):
    """A receipt, or a validator's answer, does not prove what it claims."""


@contextmanager
def untrusted() -> Iterator[None]:
    """While this lasts, JSON of the wrong shape is one more way of proving nothing."""
    try:
        yield
    except (LookupError, RecursionError, TypeError, ValueError) as error:
        raise Unproven(f"it is malformed: {error!r}") from error


def require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise Unproven(otherwise)


def as_number(value: object) -> int:
    require(type(value) is int and 0 <= value < 1 << 64, f"{value!r} is not a number")
    return value


def as_object(value: object, keys: Iterable[str]) -> dict:
    require(type(value) is dict and value.keys() == set(keys), "an object has the wrong fields")
    return value


def as_list(value: object) -> list:
    require(type(value) is list, "a list is missing")
    return value


def as_base64(text: str) -> bytes:
    value = b64decode(text)
    require(b64encode(value).decode() == text, "some bytes are not in standard base64")
    return value


def as_hex(text: str, size: int) -> bytes:
    value = bytes.fromhex(text)
    require(len(text) == 2 * len(value) == 2 * size, f"{text!r} is not {size} bytes in hex")
    return value


def as_digest(text: str) -> bytes:
    # Fields are hashed with nothing between them, so one of another length could borrow bytes.
    return as_hex(text, len(ZERO))


def as_path(siblings: list[str]) -> list[bytes]:
    return [as_digest(sibling) for sibling in as_list(siblings)]
