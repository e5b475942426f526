"""Readers by time, and makers of statements. Times are milliseconds since 1970."""

import json
import subprocess
import tempfile
from base64 import b64decode, b64encode
from contextlib import suppress
from functools import partial
from pathlib import Path
from zlib import crc32

import tidelog

from promises.harness import clients
from promises.harness.clocks import as_text, from_text, present
from promises.harness.record import MINUTE_MS, shown, summary
from promises.harness.world import HEALS_WITHIN
from promises.judge.proofs import time_in
from promises.sealing import without_view_keys
from promises.wire import get

# The limit of G16: the log reaches a time within so many seconds.
MOVES_ON_WITHIN = 30


def logs_time(world, node: int) -> int:
    """The time that a new transaction gets, or 0 if it is not saved soon."""
    answer = clients.submit(world, node, f"time-{node}-{world.now()}", 40, timeout=5)
    return time_in(answer["receipt"]) if answer else 0


def _note(world, promises: str, view: str, source: str, slots: list, topic, since, until):
    facts = {"topic": topic, "since": since, "until": until, "slots": slots}
    world.note("period", promises=promises, view=view, source=source, **facts)


def _command(world, verb: str, topic: str | None, since: int, until: int, *flags) -> list | None:
    words = [
        "--since",
        as_text(since),
        "--until",
        as_text(until),
        *["--topic", topic] * bool(topic),
    ]
    done = world.command(verb, "--cluster", world.cluster, *words, *flags, timeout=40)
    return [*map(json.loads, done.stdout.splitlines())] if done.returncode == 0 else None


def read_by_command(world, *period, flags=(), promises="G16") -> bool:
    """`period` is a topic or None, and two times. The log must have reached the second."""
    if (entries := _command(world, "read", *period, "--json", *flags)) is not None:
        _note(world, promises, "library", "`read`", clients.checksums(entries), *period)
    return entries is not None


def read_at_gateway(world, name: str, topic: str | None, since: int, until: int) -> bool:
    path = f"/v1/log?limit=1000&since={as_text(since)}&until={as_text(until)}"
    path, entries, start = path + f"&topic={topic}" * bool(topic), [], 0
    while page := get(world.ports[name], f"{path}&from={start}", timeout=20):
        entries += page["entries"]
        if (start := page["next"]) >= page["retrieved"]:
            _note(world, "G16", "gateway", name, clients.checksums(entries), topic, since, until)
            return True
    return False


def make_statement(world, dice, *period, flags=()) -> bool:
    """Both verifiers must pass it. They also get bent ones, and the judge gets all that they pass.

    They have only the founding file.
    """
    verify = partial(_verify, world, world.founding_file)
    if not (lines := _command(world, "statement", *period, *flags)):
        return False
    passes = verify("a statement", lines)
    world.expect("G17", f"Rust and Python pass the statement of {period}", passes, [True, True])
    heading, at = lines[0]["statement"], dice.randrange(1, len(lines))
    verify("a statement that lacks a line", lines[:at] + lines[at + 1 :])
    verify("a statement that lacks its end", lines[:-1])
    changes = [("topic", b64encode(b"bulk").decode())]
    for by in 1, MINUTE_MS:
        changes += [("since_ms", heading["since_ms"] - by), ("until_ms", heading["until_ms"] + by)]
    for key, value in changes:
        bent = [{"statement": heading | {key: value}}, *lines[1:]]
        verify(f"a statement with another `{key}`", bent)
    return True


def _verify(world, cluster_file: Path, what: str, lines: list[dict]) -> list[bool]:
    """The command has no network, no stored proofs, and only that cluster file."""
    heading, passes, payments = lines[0]["statement"], [False, False], []
    period = b64decode(heading["topic"]).decode(), heading["since_ms"], heading["until_ms"]

    def keep(it):
        deadline = it.payment.not_after and from_text(it.payment.not_after.isoformat())
        checksum = shown(crc32(it.data), it.payer, it.key.encode(), it.payment.topics, deadline)
        payments.append((it.slot, it.index, checksum))

    with tempfile.TemporaryDirectory(dir=world.root) as folder:
        path, env = Path(folder, "statement"), without_view_keys() | {"XDG_STATE_HOME": folder}
        path.write_text("".join(json.dumps(it) + "\n" for it in lines))
        words = [world.tidelog, "verify", "--json", "--cluster", cluster_file, path]
        done = subprocess.run(["unshare", "--net", *words], capture_output=True, env=env)
        if done.returncode == 0:
            slots = clients.checksums(map(json.loads, done.stdout.splitlines()[:-1]))
            _note(world, "G17", "library", what, slots, *period)
            passes[0] = True
        with suppress(tidelog.Unproven):
            tidelog.verify_statement(tidelog.Cluster.load(cluster_file), path, keep)
            _note(world, "G17", "python", f"{what} in Python", summary(payments), *period)
            passes[1] = True
    return passes


def accountant(world, dice, gateway: str, first: int):
    """Takes periods from the time `first` on, most often one that has only just ended."""
    for _ in clients.turns(world, 2):
        if (reached := logs_time(world, dice.choice(world.honest))) <= first:
            continue
        until = dice.choice([reached, dice.randint(first + 1, reached)])
        period = dice.choice("ab"), until - dice.randint(1, 2 * MINUTE_MS), until
        read_at_gateway(world, gateway, *period)
        read_by_command(world, *period)
        if dice.random() < 0.3:
            make_statement(world, dice, *period)


def await_the_present(world, node: int, after: str) -> int:
    """Returns a time that the log has reached, which is no earlier than this call."""
    moment = present()
    what = f"the log to reach the present after {after}"
    assert world.wait("G16", what, lambda: logs_time(world, node) >= moment, MOVES_ON_WITHIN)
    return moment


def expect_all_to_work(world, gateway: str, since: int):
    """Ends the load and its faults. Then none of these may fail."""
    until = await_the_present(world, world.honest[0], "the faults")
    world.join()
    for promise, attempt in [
        ("G16", partial(read_at_gateway, world, gateway, "a", since, until)),
        ("G16", partial(read_by_command, world, None, until - MINUTE_MS, until)),
        ("G17", partial(make_statement, world, world.random, "a", since, until)),
    ]:
        what = f"{attempt.func.__name__} once the faults are over"
        world.wait(promise, what, attempt, HEALS_WITHIN)
