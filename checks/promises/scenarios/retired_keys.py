"""A thief has every key and every disk of epoch 0, and runs that epoch on after a handover (G15)."""

import json
import os

from promises.harness.world import NODES, World


def retired_keys(world: World) -> None:
    def command(user: str, *words: object) -> tuple[int, str]:
        """Every user has the founding file, and a state folder of its own."""
        own = {"TIDELOG_CLUSTER": str(world.cluster), "TIDELOG_STATE": str(world.root / user)}
        done = world.command(*words, cwd=world.root, env=os.environ | own)
        return done.returncode, done.stdout

    def has_followed() -> bool:
        command("updated", "submit", "new", "--receipt", "new.json")
        return "acks of epoch 1:" in command("updated", "verify", "new.json")[1]

    world.found()
    command("updated", "submit", "old", "--receipt", "old.json")
    world.kill(*NODES)
    for node in NODES:
        world.back_up(node)
    world.start(*NODES)
    world.settle("the theft")
    (world.root / "next.charter").write_text(command("operator", "charter", "draft")[1])
    for node in NODES:
        command("operator", "charter", "approve", "next.charter", "--config", world.config(node))
    command("operator", "charter", "submit", "next.charter", "approvals")
    world.wait("G15", "a client with the founding file to save in epoch 1", has_followed, 60)

    world.fault("the thief answers at every validator's address")
    world.kill(*NODES)
    for node in NODES:
        world.spoil(node)
        world.put_back(node)
        command("thief", "node", "--config", world.config(node), "--moved")
    world.start(*NODES)
    world.settle("the thief's start")
    for words in ["submit", "forged", "--timeout", "15"], ["read"], ["read", "--topic", "a"]:
        assert command("thief", *words)[0] == 0, f"the thief cannot answer {words}"
        world.expect("G15", f"{words} at the thief", list(command("updated", *words)), [1, ""])
    said = json.loads(command("updated", "verify", "old.json", "--json")[1] or "{}")
    got = [said.get(it) for it in ("valid", "epoch", "retired")]
    world.expect("G15", "a receipt of epoch 0 is valid, and retired", got, [True, 0, True])
