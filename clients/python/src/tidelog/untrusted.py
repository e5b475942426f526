"""Reading JSON that a liar may have written.

Each value has one form. A receipt that is accepted here in a form that other verifiers refuse would
be worthless to its holder, and a liar could hand out such receipts on purpose.
"""

import json
from base64 import b64decode, b64encode
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from .errors import Unproven
from .hashing import ZERO

Json = dict[str, Any]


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


def parse(text: str | bytes) -> Any:
    """Parses JSON. Parsers differ on which of two equal keys counts, so that is refused."""

    def unique(pairs: list[tuple[str, Any]]) -> Json:
        require(len(fields := dict(pairs)) == len(pairs), "an object has a field twice")
        return fields

    return json.loads(text, object_pairs_hook=unique)


def as_number(value: Any) -> int:
    require(type(value) is int and 0 <= value < 1 << 64, f"{value!r} is not a number")
    return int(value)


def as_object(value: object, keys: Iterable[str]) -> Json:
    if type(value) is not dict or value.keys() != set(keys):
        raise Unproven("an object has the wrong fields")
    return value


def as_list(value: object) -> list[Any]:
    if type(value) is not list:
        raise Unproven("a list is missing")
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
