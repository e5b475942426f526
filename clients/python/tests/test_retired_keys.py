"""What retired keys could have forged counts only once the present members confirm it."""

import json
import re
import time
import tomllib
from datetime import UTC, datetime, timedelta

import pytest
from conftest import Local
from nacl.signing import SigningKey

from tidelog import Client, Cluster, RetiredKeys, Unproven, verify, verify_statement
from tidelog.order import ORDER_ACK, block_hash
from tidelog.port import Port


def retire_key(local: Local, node: int) -> SigningKey:
    """Passes the charter of epoch `node + 1`, which gives that validator a new key."""
    text = (local.folder / f".tidelog/node-{node}/node.key").read_text()
    [secret] = re.findall(r'signing\w* = "(\w{64})"', text)
    local.run("charter", "rotate", f"--config=.tidelog/node-{node}/node.toml")
    draft = local.run("charter", "draft", f"--seat={node}=node-{node}.member")
    (local.folder / "next.charter").write_text(draft)
    for seat in range(4):
        config = f"--config=.tidelog/node-{seat}/node.toml"
        local.run("charter", "approve", "next.charter", config, f"--out=approvals-{node}")
    local.run("charter", "submit", "next.charter", f"approvals-{node}", "--timeout=110s")
    for address in local.cluster.addresses:
        while Port(address, None, None, 120).ask("/v1/status", dict)["epoch"] <= node:
            time.sleep(0.05)
    local.run("charter", "update", ".tidelog/cluster.toml")
    return SigningKey(bytes.fromhex(secret))


def test_proofs_of_retired_keys_need_the_present_members(local: Local) -> None:
    client, path = Client(local.cluster, [2, 3], timeout=120), local.folder / "statement"
    old, yesterday = client.submit(b"pay bob"), (datetime.now(UTC) - timedelta(1)).date()
    path.write_text(local.run("statement", "--topic=a", "--since=2020-01-01", "--until", yesterday))
    file = local.folder / ".tidelog/cluster.toml"
    stolen = [retire_key(local, 0)]
    assert verify(Cluster.load(file), old.receipt) == old.entry

    stolen.append(retire_key(local, 1))
    cluster = Cluster.load(file)
    with pytest.raises(RetiredKeys):
        verify(cluster, old.receipt)
    with pytest.raises(RetiredKeys):
        verify_statement(cluster, path)
    assert verify(cluster, client.renew(old.receipt).receipt) == old.entry
    assert client.verify_statement(path).payments == 0
    tables = tomllib.loads(cluster.text)["handover"]
    late = "".join(json.dumps({"handover": it["proof"]}) + "\n" for it in tables)
    *lines, last = path.read_text().splitlines(keepends=True)
    path.write_text("".join([*lines, late, last]))
    with pytest.raises(RetiredKeys):
        verify_statement(local.cluster, path)

    backdated = old.receipt
    order, founders = backdated["proof"]["pages"]["order"], local.cluster
    order["block"]["minute"] = 1000
    message = founders.ack_messages(founders.statement(ORDER_ACK, block_hash(order["block"])))[0]
    order["acks"] = [
        {"signer": node, "signature": key.sign(message).signature.hex()}
        for node, key in enumerate(stolen)
    ]
    assert verify(cluster.accepting_retired_keys(), backdated) == old.entry
    with pytest.raises(Unproven, match="is forged"):
        client.renew(backdated)
