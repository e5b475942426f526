"""A stock generator makes a client from the OpenAPI description of the gateway at `GATEWAY`, and that
client works. Every answer must also fit the description, with no field that it leaves out."""

import io
import json
import os
import re
import subprocess
import sys
from base64 import b64decode
from pathlib import Path
from urllib.request import urlopen

import httpx
import jsonschema
import pytest

from tidelog import verify_payment

GATEWAY, TOKEN = os.environ["GATEWAY"], os.environ["GATEWAY_TOKEN"]
REPOSITORY = Path(__file__).parents[4]


@pytest.fixture(scope="module")
def description():
    return json.load(urlopen(GATEWAY + "/openapi.json"))


@pytest.fixture(scope="module")
def generated(tmp_path_factory):
    folder = tmp_path_factory.mktemp("openapi")
    generate = [sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"]
    options = ["--url", GATEWAY + "/openapi.json", "--meta", "none", "--output-path", "generated"]
    subprocess.run(generate + options, cwd=folder, check=True)
    sys.path.insert(0, str(folder))


def operations(description):
    return {(method, path) for path, item in description["paths"].items() for method in item}


def check(description, response):
    """Holds `response` against the description, and returns the operation that it belongs to."""
    method, asked = response.request.method.lower(), response.request.url.raw_path.split(b"?")[0]
    (path,) = [
        path
        for its_method, path in operations(description)
        if its_method == method and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", path), asked.decode())
    ]
    answers = description["paths"][path][method]["responses"]
    kinds = answers.get(str(response.status_code), answers.get("default"))["content"]
    kind = response.headers["content-type"].split(";")[0]
    closed = {
        name: {**schema, "additionalProperties": False}
        for name, schema in description["components"]["schemas"].items()
    }
    response.read()
    body = response.json() if kind.endswith("json") else response.text
    jsonschema.validate(body, {**kinds[kind]["schema"], "components": {"schemas": closed}})
    return method, path


def test_the_generated_client_can_do_everything(description, generated, cluster):
    from generated import AuthenticatedClient
    from generated.api.log import get_receipt, read_log
    from generated.api.operations import livez, metrics, readyz
    from generated.api.payments import get_transaction, pay
    from generated.models import PaymentState, ReceiptKind
    from generated.types import File

    used = set()
    hooks = {"response": [lambda response: used.add(check(description, response))]}
    client = AuthenticatedClient(GATEWAY, TOKEN, httpx_args={"event_hooks": hooks})
    key, topics = "invoices/17 of 100%?", ["a&b é", "bob"]

    def send(data, **options):
        body = File(io.BytesIO(data))
        return pay.sync(client=client, idempotency_key=key, topic=topics, body=body, **options)

    assert get_transaction.sync(key, client=client).status == 404
    paid = send(b"\0\xffpay bob 10")
    assert verify_payment(cluster, paid.receipt.to_dict()).data == b"\0\xffpay bob 10"
    assert send(b"pay bob 11").status == 422
    compact = send(b"\0\xffpay bob 10", receipt=ReceiptKind.COMPACT).receipt
    assert compact != paid.receipt
    known = get_transaction.sync(key, client=client, receipt=ReceiptKind.PAGES)
    assert (known.state, known.slot, known.index) == (PaymentState.SAVED, paid.slot, paid.index)

    page = read_log.sync(client=client, from_=paid.slot, limit=10, topic="bob", current=True)
    (entry,) = page.entries
    assert (entry.key, entry.topics, b64decode(entry.data)) == (key, topics, b"\0\xffpay bob 10")
    assert page.current and page.next_ > paid.slot
    for kind in ReceiptKind:
        receipt = get_receipt.sync(entry.slot, entry.index, client=client, receipt=kind)
        assert verify_payment(cluster, receipt.to_dict()).key == key.encode()

    assert (livez.sync(client=client), readyz.sync(client=client)) == ("alive\n", "ready\n")
    assert "tidelog_gateway_build_info" in metrics.sync(client=client)
    assert used == operations(description)


def test_it_has_every_route_and_every_parameter(description):
    source = (REPOSITORY / "crates/gateway/src/port/http/mod.rs").read_text()
    routes = {(method, path) for path, method in re.findall(r'route\("(.*?)", (\w+)', source)}
    routes = {(method, path.replace("*", "")) for method, path in routes}
    assert routes == operations(description) | {("get", "/openapi.json")}

    # The gateway answers an unknown parameter with the list of those that it takes.
    headers = {"Authorization": f"Bearer {TOKEN}", "Idempotency-Key": "1"}
    for method, path in operations(description):
        if path.startswith("/v1/"):
            address = GATEWAY + re.sub(r"\{\w+\}", "1", path) + "?unknown"
            detail = httpx.request(method, address, headers=headers).json()["detail"]
            parameters = description["paths"][path][method]["parameters"]
            described = [it["name"] for it in parameters if it["in"] == "query"]
            assert detail.split("this path takes ")[1].split(", ") == described
