"""What retired keys could have forged counts only once the present members confirm it."""

import json
import re
import time
import tomllib
from datetime import UTC, datetime, timedelta

import pytest
from conftest import Local
from nacl.signing import SigningKey

from tidelog import Client, Cluster, Gateway, RetiredKeys, Unproven, verify, verify_statement
from tidelog.order import ORDER_ACK, block_hash
from tidelog.port import Port


def retire_key(local: Local, node: int) -> SigningKey:
    """Passes the charter of epoch `node + 1`, which gives that validator a new key."""
    text = (local.folder / f".tidelog/node-{node}/node.key").read_text()
    [secret] = re.findall(r'signing\w* = "(\w{64})"', text)
    local.run("charter", "rotate", f"--config=.tidelog/node-{node}/node.toml")
    pass_charter(local, node + 1, f"--seat={node}=node-{node}.member")
    return SigningKey(bytes.fromhex(secret))


def pass_charter(local: Local, epoch: int, *changes: str) -> None:
    (local.folder / "next.charter").write_text(local.run("charter", "draft", *changes))
    for seat in range(4):
        config = f"--config=.tidelog/node-{seat}/node.toml"
        local.run("charter", "approve", "next.charter", config, f"--out=approvals-{epoch}")
    local.run("charter", "submit", "next.charter", f"approvals-{epoch}", "--timeout=110s")
    for address in local.cluster.addresses:
        while Port(address, None, None, 120).ask("/v1/status", dict)["epoch"] < epoch:
            time.sleep(0.05)
    local.run("charter", "update", ".tidelog/cluster.toml")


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
    order["block"]["timing"]["time"] = 1000
    message = founders.ack_messages(founders.statement(ORDER_ACK, block_hash(order["block"])))[0]
    order["acks"] = [
        {"signer": node, "signature": key.sign(message).signature.hex()}
        for node, key in enumerate(stolen)
    ]
    assert verify(cluster.accepting_retired_keys(), backdated) == old.entry
    with pytest.raises(Unproven, match="is forged"):
        client.renew(backdated)


@pytest.mark.parametrize("created", [2], indirect=True)
def test_attestations_of_a_removed_mirror_need_the_present_members(created: Local) -> None:
    for node in range(4):
        created.start(node)
    for node in 4, 5:
        created.spawn(node, "mirror", "--config", f".tidelog/mirror-{node}/node.toml")
    created.start_gateway()
    Gateway(created.gateway, timeout=120).pay("invoice", b"10", topics=["a"])
    next(Client(created.cluster, signers=[4, 5], timeout=120).entries(topic="a"))
    path, yesterday = created.folder / "statement", (datetime.now(UTC) - timedelta(1)).date()
    period = "--topic=a", "--since=2020-01-01", f"--until={yesterday}"
    path.write_text(created.run("statement", "--signers=4,5", *period))
    pass_charter(created, 1, "--remove-mirror=mirror-5", "--agree=1")

    cluster = Cluster.load(created.folder / ".tidelog/cluster.toml")
    for signers in [5], [4, 5]:
        with pytest.raises(RetiredKeys):
            verify_statement(cluster, path, signers=signers)
        for trusting in created.cluster, cluster.accepting_retired_keys():
            assert verify_statement(trusting, path, signers=signers).payments == 0
    assert verify_statement(cluster, path, signers=[4, 5], agree=1).payments == 0
    client = Client(cluster, timeout=120)
    assert client.verify_statement(path, signers=[5]).payments == 0
    with pytest.raises(RetiredKeys, match="2 signers must attest"):
        client.verify_statement(path, signers=[4, 5])
    assert client.verify_statement(path, signers=[4, 5], agree=1).payments == 0
