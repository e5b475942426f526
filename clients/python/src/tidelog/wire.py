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

from .kinds import COUNTED, LEGACY, NAMED
from .untrusted import Json

SUBMIT = "/tidelog.v1.Tidelog/Submit"
SCHEMA = FileDescriptorSet.FromString((files(__package__) / "tidelog.binpb").read_bytes())
_MESSAGES = GetMessages(SCHEMA.file, DescriptorPool())
SubmitRequest: Any = _MESSAGES["tidelog.v1.SubmitRequest"]
SubmitResponse: Any = _MESSAGES["tidelog.v1.SubmitResponse"]


def order_proof(message: Any) -> Json:
    mark = {"before": message.before.hex()} if message.HasField("before") else {}
    return mark | {
        "block": _fields(message.block),
        "acks": [*map(_ack, message.acks)],
        "slot": message.slot,
        "header": _header(message.header),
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
    leaf = {"slot": message.slot, "header": message.header.hex(), "contents": contents}
    if message.kind != LEGACY:
        names = {number: name for name, number in NAMED.items()}
        leaf["kind"] = names.get(message.kind, {"counted": message.kind - COUNTED})
    return {
        "checkpoint": {"slots": message.checkpoint_slots, "root": message.checkpoint_root.hex()},
        "acks": [*map(_ack, message.acks)],
        "leaf": leaf,
        "path": [sibling.hex() for sibling in message.path],
    }


def _ack(message: Any) -> Json:
    """The founders' epoch is always left out (rule H9)."""
    return {name: it for name, it in _fields(message).items() if (name, it) != ("epoch", 0)}


def _header(message: Any) -> Json:
    header = _fields(message)
    if "payer" in header:
        payer = _fields(header.pop("payer"))
        payer["term"] = {name: payer.pop(name) for name in ("key", "counter")}
        header["part"] = {"payer": payer}
    elif "charter" in header:
        header["part"] = {"charter": header.pop("charter")}
    return header


def _fields(message: Any) -> Json:
    """The fields of a message that are not absent, with digests and signatures in hex."""
    fields = message.DESCRIPTOR.fields
    names = (it.name for it in fields if not it.has_presence or message.HasField(it.name))
    values = ((name, getattr(message, name)) for name in names)
    return {name: value.hex() if isinstance(value, bytes) else value for name, value in values}
