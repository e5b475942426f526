"""Bounds on the memory that a validator can make a gRPC stream take. grpclib has none of its own."""

from typing import Any

from grpclib.client import Stream
from grpclib.encoding.proto import ProtoCodec

from .untrusted import require

# The largest answer that a validator sends.
MOST_ANSWER_BYTES = 16 << 20
# grpclib's own sending waits for the socket, so far less than this is ever unsent to an honest validator.
MOST_UNSENT_BYTES = 16 << 20
# About what a nested message and any other field take, once decoded and turned into JSON's form.
MESSAGE_COST, FIELD_COST = 400, 40
# Twice what the receipts of a whole backlog take, each with its own placement.
MOST_COST = 256 << 20
# Protobuf's wire types, and the sizes of the fixed ones.
VARINT, DELIMITED, FIXED_BYTES = 0, 2, {1: 8, 5: 4}


def limit_length(call: Stream[Any, Any]) -> None:
    """Makes a call that has been sent refuse a longer answer, before it is gathered."""
    # grpclib asks this for each message's bytes at once, and offers no public way in.
    stream: Any = call._stream
    receive = stream.recv_data

    def receive_bounded(size: int) -> Any:
        require(size <= MOST_ANSWER_BYTES, "the answer is too long")
        return receive(size)

    stream.recv_data = receive_bounded


def check_unsent(call: Stream[Any, Any]) -> None:
    """grpclib answers every ping at once, so a liar that reads nothing could pile those answers up."""
    stream: Any = call._stream
    unsent = stream._transport.get_write_buffer_size()
    require(unsent <= MOST_UNSENT_BYTES, "it asks for answers that it does not read")


class BoundedCodec(ProtoCodec):
    """Counts the parts of an answer before it is decoded, since two bytes can become hundreds."""

    def decode(self, data: bytes, message_type: Any) -> Any:
        # Nearly all answers are too short to reach the bound, and counting is slow.
        if len(data) // 2 * MESSAGE_COST > MOST_COST:
            _spend(MOST_COST, memoryview(data), message_type.DESCRIPTOR)
        return super().decode(data, message_type)


def _spend(budget: int, data: memoryview, schema: Any) -> int:
    """What is left of `budget` after decoding `data`."""
    at = 0
    while at < len(data):
        key, at = _varint(data, at)
        field, kind, budget = schema.fields_by_number.get(key >> 3), key & 7, budget - FIELD_COST
        if kind == VARINT:
            _, at = _varint(data, at)
        elif kind == DELIMITED:
            length, start = _varint(data, at)
            at = start + length
            if field and field.message_type:
                budget = _spend(budget - MESSAGE_COST, data[start:at], field.message_type)
        else:
            require(kind in FIXED_BYTES, "the answer is malformed")
            at += FIXED_BYTES[kind]
        require(budget >= 0, "the answer has too many parts")
    return budget


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = 0
    for offset, byte in enumerate(data[at : at + 10]):
        value |= (byte & 0x7F) << 7 * offset
        if byte < 0x80:
            return value, at + offset + 1
    raise ValueError("a number has no end")
