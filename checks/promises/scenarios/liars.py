"""Validator 0 lies: to its clients (N20, N22, N25), by filling its lane (N15), or by miscoding (G3).

Or a reader's cluster file lies about the payers (N46).
"""

import json
import os
import re
import threading
import time
from contextlib import contextmanager, suppress
from itertools import product
from zlib import crc32

import tidelog

from promises.harness import clients, payers
from promises.harness.forger import forger
from promises.harness.lying_proxy import LyingProxy
from promises.harness.record import body, shown, summary
from promises.harness.world import NODES, PORT, SMALL
from promises.judge.by_log import VIEWS
from promises.scenarios import faults
from promises.scenarios.chunks import expect_pairs_to_serve, start_downloading
from promises.wire import call

LIAR, HONEST = 0, [1, 2, 3]
PROXY_PORT = PORT + 70
# Three times the 20 s after which a client leaves a validator that holds it up.
CALL_ENDS_WITHIN = 60
# For so long the clients work through the lies, and then they must finish their calls.
LIES_LAST = 60


def lying_port(world):
    """The Python and Rust clients are at home with a validator that forges what it tells them.

    It forges with its own key, and a proxy in front of it bends its answers at random as well.
    """
    world.found()
    world.make_liar(LIAR)
    world.tell_lies(LIAR, "CheatClients")
    proxy = LyingProxy(PROXY_PORT, PORT + LIAR, world.seed, world.calm)
    lied = world.cluster_with_ports("lied", {LIAR: PROXY_PORT})
    cluster = tidelog.Cluster.load(lied)

    world.gateway("g", "--via", node=1)
    world.go(payers.payer, "g", "p")
    world.go(forger, HONEST)
    # This one pays and reads through the lies.
    world.gateway("deceived", cluster=lied)
    world.go(payers.payer, "deceived", "p")
    world.go(clients.reader, ["deceived"], ["a", None])
    world.go(python_submitter, cluster)
    world.go(python_streamer, cluster)
    for view in READS:
        for nodes in [LIAR], list(NODES):
            world.go(python_reader, cluster, nodes, view)
    for has_only_liar in True, False:
        world.go(rust_reader, lied, has_only_liar)
    time.sleep(LIES_LAST)
    world.join()

    if not world.calm:
        assert world.lies_told(LIAR) and proxy.has_told_every_lie(), proxy.told
    world.restart(LIAR)
    clients.finish(world)


def _client(cluster, nodes=NODES):
    """A new one for each call, so that each begins at the liar."""
    view_keys = [os.environ["TIDELOG_VIEW_KEYS"]]
    return tidelog.Client(cluster, list(nodes), timeout=CALL_ENDS_WITHIN, view_keys=view_keys)


def _note_saved(world, name, sent, saved=None):
    where = {"slot": saved and saved.slot, "index": saved and saved.index, "by_python": True}
    outcome = "saved" if saved else None
    world.note("submit", node=None, name=name, size=100, sent=sent, outcome=outcome, **where)
    if saved:
        world.note("receipt", receipt=saved.receipt, **where)


@contextmanager
def _must_return(world, promise, what):
    """With three honest validators at hand, a call may neither fail nor hang."""
    sent, error = world.now(), None
    world.note("call", promises=promise, what=what)
    try:
        yield sent
    except Exception as raised:
        error = repr(raised)[:300]
    world.note("returned", what=what)
    world.expect(promise, f"{what} raises", error, None)


def python_submitter(world, dice, cluster):
    for number in clients.turns(world, 0.1):
        name = f"submitted-{number}"
        with _must_return(world, "N22", f"the submission of {name}") as sent:
            _note_saved(world, name, sent)
            saved = _client(cluster).submit(body(name, 100), compact=dice.random() < 0.5)
            _note_saved(world, name, sent, saved)


def python_streamer(world, dice, cluster):
    for number in clients.turns(world, 0.1):
        names = [f"streamed-{number}-{it}" for it in range(20)]
        with _must_return(world, "N22", f"stream {number}") as sent:
            for name in names:
                _note_saved(world, name, sent)
            bodies = [body(name, 100) for name in names]
            results = _client(cluster).stream(bodies, compact=dice.random() < 0.5)
            for name, saved in zip(names, results, strict=True):
                _note_saved(world, name, sent, saved)


# By the judge's name for its view, each way to read.
READS = {
    "python's copies": lambda client, start, topic: client.follow(start),
    "python": lambda client, start, topic: client.entries(start, topic=topic),
    "python, unsigned": lambda client, start, topic: client.entries(
        start, topic=topic, unsigned=True
    ),
}


def python_reader(world, dice, cluster, nodes, view):
    """Reads from random slots up to a recent payment."""
    for number in clients.turns(world, 0.2):
        topic = None if view == "python's copies" else dice.choice(["a", "b", None])
        start = max(0, world.status(1).get("retrieved", 0) - dice.randrange(50, 300))
        page = clients.read(world, "g", start, 1000, topic=topic or "a")
        if not page or not page["entries"]:
            continue
        entries = READS[view](_client(cluster, nodes), start, topic)
        end = page["entries"][-1]["slot"]
        if nodes == [LIAR]:
            slots, end = _take_from_liar(entries, end), None
        else:
            got = []
            with _must_return(world, VIEWS[view][0], f"read {number} ({view})"):
                _take(entries, end, got)
            slots = summary(got)
        clients.note_read(world, view, f"Python's client of {nodes}", start, slots, topic, end=end)


def _take(entries, end, got):
    for entry in entries:
        if entry.slot >= end:
            return
        paid = getattr(entry, "payment", None)
        terms = (entry.payer, paid.key, paid.topics) if paid else (None, None, ())
        got.append((entry.slot, entry.index, shown(crc32(entry.data), *terms)))


def _take_from_liar(entries, end) -> list:
    """A client of the liar alone may fail or hang, but what it has yielded in 3 s must be true."""
    got = []

    def take():
        with suppress(tidelog.Unproven, tidelog.Refused, TimeoutError):
            _take(entries, end, got)

    thread = threading.Thread(target=take, daemon=True)
    thread.start()
    thread.join(3)
    # It may be in the middle of a slot.
    return summary(list(got))[:-1]


def rust_reader(world, dice, cluster_file, has_only_liar):
    """Reads from random slots. With only the liar it may fail, but prints nothing false."""
    for _ in clients.turns(world, 0.2):
        topic, is_current = dice.choice(["a", "b", None]), dice.random() < 0.5
        start = max(0, world.status(1).get("retrieved", 0) - dice.randrange(300))
        terms = cluster_file, start, topic, is_current
        if has_only_liar:
            read_beside_liars(world, *terms, "--via", LIAR, timeout=3)
        else:
            done = read_beside_liars(world, *terms)
            what = f"a read beside a liar ({done.stderr[-200:]!r}) exits with"
            world.expect("N20", what, done.returncode, 0)


def read_beside_liars(
    world, cluster_file, start, topic, is_current, *flags, timeout=CALL_ENDS_WITHIN
):
    """Runs `tidelog read`. What that prints is judged even if it fails."""
    words = ["read", "--cluster", cluster_file, "--json", "--from", start, *flags]
    words += ["--topic", topic] * bool(topic) + ["--current"] * is_current
    sent, done = world.now(), world.command(*words, timeout=timeout)
    slots = clients.checksums(map(json.loads, done.stdout.splitlines()))
    current_at = sent if is_current and done.returncode == 0 else None
    source = " ".join(map(str, [cluster_file.name, *flags]))
    clients.note_read(world, "library beside a liar", source, start, slots, topic, current_at)
    return done


def stale_answers(world):
    """A copy's only validator repeats old answers while another copy pays. It must not say 404 (N25)."""
    world.found()
    proxy = LyingProxy(PROXY_PORT, PORT + LIAR, world.seed, True, {"replay": 1})
    lied = world.cluster_with_ports("lied", {LIAR: PROXY_PORT})
    world.gateway("g", node=1)
    world.gateway("copy", "--via", account=0, cluster=lied)

    def await_state(key, state):
        what = f"the copy to call {key} {state} once it hears the truth"
        world.wait("N25", what, lambda: payers.ask(world, "copy", key) == state, CALL_ENDS_WITHIN)

    for turn in range(10):
        await_state(key := f"invoice-{turn}", "absent")
        proxy.is_honest = world.calm
        payers.pay_up(world, "g", key)
        payers.ask(world, "copy", key)
        proxy.is_honest = True
        await_state(key, "saved")
    clients.finish(world)
    assert world.calm or proxy.told["replay"]


def renamed_payers(world):
    """A reader's cluster file gives a payer another's name. It must prove no payment (N46)."""
    world.found()
    world.gateway("g")
    _, answer = payers.pay_up(world, "g", "invoice")
    swapped = world.root / "swapped.toml"
    names = {'"payer-0"': '"payer-1"', '"payer-1"': '"payer-0"'}
    swapped.write_text(re.sub("|".join(names), lambda it: names[it[0]], world.cluster.read_text()))
    commands = [["verify", "-"], ["read", "--current"], ["read", "--current", "--topic", "a"]]
    for words, file in product(commands, [world.cluster, swapped]):
        done = world.command(
            *words, "--cluster", file, "--json", input=json.dumps(answer["receipt"])
        )
        got = [done.returncode, re.findall(r'"payer":\s*"(.*?)"', done.stdout)]
        wanted = [1, []] if file == swapped else [0, ["payer-0"]]
        world.expect("N46", f"{words} with {file.name} exits with and names", got, wanted)
    clients.finish(world)


QUOTA = {"batches_per_s": 20, "transactions_per_s": 400, "bytes_per_s": 200_000}
# A lane may be 10 s ahead of its rates in the blocks that a voter has applied (rule L7). What
# has votes and is not ordered yet comes on top, and for that it may be 2 s ahead at each voter.
AHEAD_SECONDS = 10 + 2 * len(HONEST)
FLOOD_SECONDS = 40


def quotas(world):
    """The liar fills its lane by bytes, and then by transactions. Nobody downloads meanwhile."""
    world.found("[limits]\nwhole_log_mb = 1024\n", quota=QUOTA, vote_only=NODES)
    for node in HONEST:
        world.go(clients.submitter, node, "h", lane="beside the liar")
    world.make_liar(LIAR)
    floods = []
    for lie in "Junk", "ExceedQuota":
        began, first = world.now(), world.status(1)["ordered"]
        world.tell_lies(LIAR, lie)
        time.sleep(FLOOD_SECONDS)
        floods.append((lie, range(first, world.status(1)["ordered"]), world.now() - began))
    world.restart(LIAR)
    world.join()
    for node in HONEST:
        is_saved = bool(clients.insist(world, node, f"after-{node}", 200, patience=30))
        world.expect("N15", f"validator {node} saves with no download", is_saved, True)

    start_downloading(world, 1)
    rows = clients.read_rows(world, 1, floods[-1][1].stop)
    for lie, slots, seconds in floods:
        # Honest transactions are named "h1-0" and so on.
        junk = [it for it in rows if it.slot in slots and not re.fullmatch(r"h\d-\d+", it.name)]
        added = {
            "batches_per_s": len({it.slot for it in junk}),
            "transactions_per_s": len(junk),
            "bytes_per_s": sum(it.size + 3 for it in junk),
        }
        for key, amount in added.items():
            allowed = QUOTA[key] * (seconds + AHEAD_SECONDS)
            what = f"{lie} added {amount} in {seconds:.0f} s, which is within {key} = {QUOTA[key]}"
            world.expect("N15", what, amount <= allowed, True)
        # The lie must really have reached the log.
        has_filled = added["transactions_per_s"] > QUOTA["transactions_per_s"] * seconds / 4
        assert has_filled or world.calm, f"{lie} added only {added}"


def unclean(world):
    """The liar's batches are clean, mended or invalid. They are thinned, and outlive every disk."""
    world.found(SMALL)
    for node in HONEST:
        world.go(clients.submitter, node, "h", size=5000)
        world.go(clients.reader, [node])
    world.make_liar(LIAR)
    if not world.calm:
        world.note("miscoding")
    # A restart resets these counts, so they are also read before each round of kills.
    invalid = []
    for lie in "Miscode", "BadEncoding":
        world.tell_lies(LIAR, {lie: {"batches_per_s": 500, "batch_bytes": 16_000}})
        time.sleep(5)
        invalid += [world.status(it).get("invalid_batches") for it in HONEST]
        if not world.calm:
            world.go(faults.bystanders, LIAR).join()
    invalid += [world.status(it).get("invalid_batches") for it in HONEST]
    assert world.calm or any(invalid)
    world.kill(LIAR)
    end = max(world.status(it).get("ordered", 0) for it in HONEST)
    clients.pour(world, 1, "new", 30)
    empty = sorted(set(range(end)) - {it.slot for it in clients.read_rows(world, 1, end)})

    world.start(LIAR)
    for node in [] if world.calm else [LIAR, *world.random.sample(HONEST, len(HONEST))]:
        world.fault(f"wipe {node}")
        faults.wipe(world, node)
        if not world.settle("a wipe with unclean batches in the log"):
            break
    for slot in world.random.sample(empty, min(40, len(empty))):
        status, _ = call(PORT + world.random.choice(HONEST), f"/v1/receipts/{slot}/0")
        world.expect("G3", f"a receipt in the empty slot {slot}", status, 404)
    world.join()
    expect_pairs_to_serve(world, "G1 N1")
    clients.finish(world)
