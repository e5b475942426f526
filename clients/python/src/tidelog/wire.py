"""The messages of the `Submit` stream, and their proofs in the JSON form that is verified.

`tidelog.binpb` is proto/tidelog/v1/tidelog.proto, compiled. Unlike generated code it ties this
package to no version of protobuf, and leaves the schema's names free for the application. After a
change to the stream's messages, run this at the top of the repository:

    python -m grpc_tools.protoc -Iproto -oclients/python/src/tidelog/tidelog.binpb tidelog/v1/tidelog.proto
"""

from base64 import b64encode
from importlib.resources import files
from typing import Any

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessages

from .untrusted import Json

SUBMIT = "/tidelog.v1.Tidelog/Submit"
SCHEMA = FileDescriptorSet.FromString((files(__package__) / "tidelog.binpb").read_bytes())
_MESSAGES = GetMessages(SCHEMA.file, DescriptorPool())
SubmitRequest: Any = _MESSAGES["tidelog.v1.SubmitRequest"]
SubmitResponse: Any = _MESSAGES["tidelog.v1.SubmitResponse"]


def order_proof(message: Any) -> Json:
    return {
        "block": _fields(message.block),
        "acks": [_fields(ack) for ack in message.acks],
        "slot": message.slot,
        "header": _fields(message.header),
        "path": [sibling.hex() for sibling in message.path],
    }


def page_proof(message: Any) -> Json:
    return {
        "bytes": b64encode(message.bytes).decode(),
        "path": [sibling.hex() for sibling in message.path],
        "fingerprints": b64encode(message.fingerprints).decode(),
    }


def checkpoint_proof(message: Any) -> Json:
    contents = _fields(message.contents) if message.HasField("contents") else None
    return {
        "checkpoint": {"slots": message.checkpoint_slots, "root": message.checkpoint_root.hex()},
        "acks": [_fields(ack) for ack in message.acks],
        "leaf": {"slot": message.slot, "header": message.header.hex(), "contents": contents},
        "path": [sibling.hex() for sibling in message.path],
    }


def _fields(message: Any) -> Json:
    """A message of only numbers, digests and signatures."""
    values = ((field.name, getattr(message, field.name)) for field in message.DESCRIPTOR.fields)
    return {name: value.hex() if isinstance(value, bytes) else value for name, value in values}
