"""An application offers far more than the log takes, beside a modest one (N69, N70)."""

import json
import time
from hashlib import sha256

from promises.harness import clients, payers
from promises.harness.clocks import present
from promises.harness.world import HEALS_WITHIN, NODES, SMALL
from promises.scenarios import faults
from promises.scenarios.firms import Gateway

# Payments a second: what a lane takes, and what the greedy application offers at each gateway.
LANE_RATE, OFFERED = 400, 4000
# Its unanswered payments. These are more than a gateway's least queue of 8,192 keys.
BACKLOG = 12_000
PATIENT, HASTY = "patient", "hasty"


def overload(world):
    world.found(SMALL, quota={"transactions_per_s": LANE_RATE})
    (listed := world.root / "applications.toml").write_text(_list("greedy", "modest"))
    audit_log, refused, saved = world.root / "audit.jsonl", set(), {}
    terms = {PATIENT: ["--pending-mb", 4, "--audit-log", audit_log], HASTY: ["--deadline", "6s"]}
    for name, flags in terms.items():
        gateway = Gateway(world, name, "--applications", listed, *flags, homes=NODES)
        world.go(gateway.upset, [Gateway.kill, Gateway.pause], (20, 30))
        world.go(payers.bulk, name, f"b-{name}", OFFERED, BACKLOG, 100, token="greedy")
        world.go(_post_greedily, name, refused)
    world.go(_pay_modestly, saved)
    time.sleep(30)
    faults.in_turn(world, [faults.stall, faults.kill_all, faults.pause, faults.wipe, faults.stall])
    time.sleep(10)
    log = clients.finish(world)
    assert refused == terms.keys(), f"only {refused} have been overloaded"
    _expect_audit(world, audit_log, log, saved)


def _list(*tokens: str) -> str:
    return "".join(
        f'[[application]]\nname = "{it}"\nrights = ["pay"]\n'
        f'token_sha256 = "{sha256(it.encode()).hexdigest()}"\n'
        for it in tokens
    )


def _post_greedily(world, _, gateway: str, refused: set):
    """It never retries, so the judge can see whether a 429 has used its key up."""
    for number in clients.turns(world, 0.05):
        sent, name = world.now(), f"greedy-{gateway}-{number}"
        data = payers.body(name, payers.DATA_BYTES)
        status, _ = payers.post(world, gateway, name, data, token="greedy", timeout=0.3)
        outcome = "refused" if status == 429 else None
        facts = {"status": 429} if outcome else {}
        payers.note_payment(world, gateway, name, sent, "N69", outcome, **facts)
        if outcome:
            refused.add(gateway)


def _pay_modestly(world, dice, saved: dict):
    """It has one payment under way, which is within any share."""
    for number in clients.turns(world, 0.1):
        name, start = f"modest-{number}", world.now()
        terms = {"token": "modest", "not_after": dice.choice([None, present() + 600_000])}
        answer = None
        while not answer and world.now() < start + HEALS_WITHIN:
            sent, data = world.now(), payers.body(name, payers.DATA_BYTES)
            status, text = payers.post(world, PATIENT, name, data, **terms)
            world.expect("N69", f"{name} gets 429 ({text[:200]!r})", status == 429, False)
            answer = json.loads(text) if status == 200 else {}
            facts = clients.position(answer) | {"not_after": terms["not_after"]}
            payers.note_payment(
                world, PATIENT, name, sent, "N69", answer and "saved" or None, **facts
            )
            time.sleep(0.2)
        if world.expect("N69", f"{name} is saved beside a greedy application", bool(answer), True):
            saved[name] = answer["slot"], answer["index"]


def _expect_audit(world, path, log, saved: dict):
    received, told = set(), {}
    for text in path.read_text().splitlines():
        # A kill may cut a line short.
        line = json.loads(text) if text.endswith("}") else {}
        if line.get("outcome") == "received":
            received.add(line["key"])
        elif line.get("outcome") == "saved":
            told[line["key"]] = line["slot"], line["index"]
    account = world.accounts[PATIENT]
    paid = [it for it in log.rows if log.marks.get(it.slot, {}).get("account") == account]
    assert paid and saved
    missing = sorted({it.key.decode() for it in paid} - received)
    world.expect("N70", f"of {len(paid)} payments, these were never `received`", missing[:5], [])
    untold = [key for key, position in saved.items() if told.get(key) != position]
    world.expect("N70", f"of {len(saved)} answers, these have no line", untold[:5], [])
