"""Reading JSON that a liar may have written.

Each value has one form. A receipt that is accepted here in a form that other verifiers refuse would
be worthless to its holder, and a liar could hand out such receipts on purpose.
"""

import json
from base64 import b64decode, b64encode
from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from .errors import UnknownPayer, Unproven, harmless
from .hashing import ZERO

Json = dict[str, Any]

# About what Python takes for the object, the list and the further value that each of these begins.
COSTS = {"{": 200, "[": 64, ",": 64}
# Beside the text of its strings, parsed JSON may take this multiple of its length, and at most this
# much. The largest honest page needs a little less.
COST_PER_BYTE, MOST_COST = 16, 256 << 20
FREE_COST = 1 << 20


@contextmanager
def untrusted() -> Iterator[None]:
    """While this lasts, JSON of the wrong shape is one more way of proving nothing.

    What the verifier lacks or cannot read says nothing about the proof, and keeps its own error.
    """
    try:
        yield
    except (Unproven, UnknownPayer, OSError):
        raise
    except Exception as error:
        raise Unproven(f"it is malformed: {harmless(repr(error))}") from error


def require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise Unproven(harmless(otherwise))


def decode_text(text: str | bytes) -> str:
    """The contents of a file in UTF-8, or in UTF-16 with a byte order mark, without such a mark."""
    if isinstance(text, str):
        return text.removeprefix("\ufeff")
    return text.decode("utf-16" if text.startswith((BOM_UTF16_LE, BOM_UTF16_BE)) else "utf-8-sig")


def parse(text: str | bytes | bytearray) -> Any:
    """Parses JSON, if that takes a bounded amount of memory.

    Parsers differ on encodings, on `-0`, and on which of two equal keys counts, so those are refused.
    """
    text = text if isinstance(text, str) else text.decode("ascii")
    cost = sum(text.count(mark) * each for mark, each in COSTS.items())
    most = min(FREE_COST + COST_PER_BYTE * len(text), MOST_COST)
    require(cost <= most, "it has too many parts for its length")

    def natural(digits: str) -> int:
        require(digits[0] != "-", "a number has a sign")
        return int(digits)

    def unique(pairs: list[tuple[str, Any]]) -> Json:
        require(len(fields := dict(pairs)) == len(pairs), "an object has a field twice")
        return fields

    return json.loads(text, object_pairs_hook=unique, parse_int=natural)


def as_number(value: Any, bits: int = 64) -> int:
    require(type(value) is int and 0 <= value < 1 << bits, "a number is missing, or out of range")
    return int(value)


def as_object(value: object, keys: Iterable[str], optional: Iterable[str] = ()) -> Json:
    if type(value) is not dict or value.keys() - optional != set(keys):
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
    require(len(text) == 2 * len(value) == 2 * size, f"some text is not {size} bytes in hex")
    return value


def as_digest(text: str) -> bytes:
    # Fields are hashed with nothing between them, so one of another length could borrow bytes.
    return as_hex(text, len(ZERO))


def as_path(siblings: list[str]) -> list[bytes]:
    return [as_digest(sibling) for sibling in as_list(siblings)]
