"""Google's own gRPC client, which learns the service from the validator and has no .proto file."""

import grpc
import pytest
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

SERVICE = "tidelog.v1.Tidelog"
TIMEOUT = 120


@pytest.fixture
def channel(cluster):
    with grpc.insecure_channel(cluster.addresses[0].removeprefix("http://")) as channel:
        yield channel


def call(channel, name, service=SERVICE, **fields):
    """Calls a method with one request, in the way that reflection says it is called."""
    pool = DescriptorPool(ProtoReflectionDescriptorDatabase(channel))
    method = pool.FindServiceByName(service).methods_by_name[name]
    request, response = GetMessageClass(method.input_type), GetMessageClass(method.output_type)
    streams = (method.client_streaming, method.server_streaming)
    shape = getattr(channel, "_".join("stream" if it else "unary" for it in streams))
    stub = shape(f"/{service}/{name}", request.SerializeToString, response.FromString)
    message = request(**fields)
    return stub(iter([message]) if method.client_streaming else message, timeout=TIMEOUT)


def test_reflection_lists_the_services(channel):
    services = ProtoReflectionDescriptorDatabase(channel).get_services()
    assert {SERVICE, "grpc.health.v1.Health"} <= set(services)


def test_health_says_serving(channel):
    request = health_pb2.HealthCheckRequest(service=SERVICE)
    answers = health_pb2_grpc.HealthStub(channel).Watch(request, timeout=TIMEOUT)
    assert health_pb2.HealthCheckResponse.SERVING in (answer.status for answer in answers)


def test_what_is_submitted_is_saved_and_can_be_read_and_proven(channel):
    payments = [b"pay alice 10", b"pay bob 20"]
    answers = call(channel, "Submit", transactions=payments)
    answers = [answer for answer in answers if not answer.HasField("window")]
    assert [answer.WhichOneof("outcome") for answer in answers] == ["accepted", "compact"]
    slot = answers[-1].compact.log.slot

    pages = call(channel, "Read", follow=True, **{"from": slot})
    assert next(page.slots[0] for page in pages if page.slots).transactions == payments
    assert call(channel, "GetReceipt", slot=slot, index=1).transaction == b"pay bob 20"
    assert call(channel, "GetStatus").retrieved > slot


def test_an_empty_transaction_is_an_invalid_argument(channel):
    with pytest.raises(grpc.RpcError) as refusal:
        list(call(channel, "Submit", transactions=[b""]))
    assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
