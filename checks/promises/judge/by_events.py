"""The rules that need no final log: statuses, waits, probes, sizes and delays."""

from collections import Counter, defaultdict

from promises.harness.world import HEALS_WITHIN

# For so many seconds after its disk was spoilt, a validator may still find more of the damage.
FINDS_DAMAGE_WITHIN = 60
# What is broken if a process ends by itself, by how its name begins. The rest are gateways.
PROMISE_TO_RUN = {"exporter": "N32", "database": "N32", "follower": "N19"}
PROMISE_TO_RUN |= dict.fromkeys(["squatter", "hog", "relay", "impostor"], "")


def statuses_are_true(history):
    most_retrieved, last_voting, short_since = defaultdict(int), {}, {}
    for it in history.of["status"]:
        node, time, retrieved = it["node"], it["t"], it["retrieved"]
        if it["state"] == "voting":
            last, last_voting[node] = last_voting.get(node), it
            if last and not history.was_spoilt(node, last["sent"] - FINDS_DAMAGE_WITHIN, time):
                has_shrunk = retrieved < last["retrieved"]
                yield "G4 C4", has_shrunk and f"the prefix of {node} shrank at {time:.0f} s"
        # The cue is about its shares (rule H10), so its whole log may come back later.
        if it["cue"] and not it["vote_only"] and history.was_spoilt(node, before=it["sent"]):
            had = most_retrieved[node]
            since = short_since[node] = short_since.get(node, time) if retrieved < had else time
            story = f"validator {node} gave the cue at {since:.0f} s, and at {time:.0f} s has only"
            is_late = time > since + HEALS_WITHIN
            yield "G10", is_late and f"{story} {retrieved} of the {had} slots that it had"
        else:
            short_since.pop(node, None)
        most_retrieved[node] = max(most_retrieved[node], retrieved)
        holders = [history.epochs.holder(seat, it["epoch"]) for seat in it["accused"]]
        wronged = [one for one in holders if not history.was_spoilt(one, before=time)]
        yield "G12", wronged and f"{node} accuses {wronged}"
        # The count names no lane. Once a liar miscodes, an honest batch that is called invalid
        # shows in the reads and in the final log instead.
        if all(time < lie["t"] for lie in history.of["miscoding"]):
            yield "G3 C3", it["invalid_batches"] and f"{node} calls an honest batch invalid"


def mirrors_are_ready_only_with_the_log(history):
    for it in history.of["mirror"]:
        starts = [one["t"] for one in history.of["start"] if one["node"] == it["node"]]
        started = max(time for time in starts if time <= it["t"])
        # Otherwise it may have been ready in one life, and short in the next.
        if it["is_ready"] and started < it["sent"]:
            got, needed = it["retrieved"], history.slots_saved_before(started)
            story = f"mirror {it['node']} is ready at {it['t']:.0f} s with {got} slots"
            yield "N41", got < needed and f"{story}, and {needed} were saved before its start"


def handovers_are_proven(history):
    for it in history.epochs.all[1:]:
        yield "N48", not it["is_proven"] and f"the proof that began epoch {it['epoch']} is false"


def waits_end(history):
    for it in history.of["insisted"]:
        yield it["promises"], not it["done"] and f"{it['name']} had no outcome at {it['t']:.0f} s"
    for it in history.of["waited"]:
        is_late = it["seconds"] is None or it["seconds"] > it["limit"]
        yield it["promises"], is_late and f"over {it['limit']} s for {it['what']}"
    for it in history.of["served"]:
        got, end, promise = it["got"], it["end"], _promise_to_recover(history, it["node"])
        yield promise, got < end and f"node {it['node']} serves only {got} of {end} slots"


def _promise_to_recover(history, who: int | str) -> str:
    if isinstance(who, str):
        return PROMISE_TO_RUN.get(who.split("-")[0], "N24")
    return "N41" if history.is_mirror(who) else "G10"


def calls_return(history):
    returned = {it["what"] for it in history.of["returned"]}
    for it in history.of["call"]:
        yield it["promises"], it["what"] not in returned and f"{it['what']} never returned"


def nothing_ends_by_itself(history):
    for it in history.of["ended"]:
        who, promise = it["who"], _promise_to_recover(history, it["who"])
        yield promise, f"{who} ended by itself with {it['code']}: {it['said']}"


def probes_get_their_answers(history):
    for it in history.of["probe"]:
        got, wanted = it["got"], it["wanted"]
        yield it["promises"], got not in wanted and f"{it['what']}: {got} (wanted: {wanted[0]})"


def chunks_keep_to_their_budget(history):
    laggards = {it["node"] for it in history.of["laggard"]}
    for it in history.of["chunks"]:
        size, promises = it["bytes"], "G11 C8" if it["node"] in laggards else "G11"
        yield promises, size > it["limit"] and f"the chunks of {it['node']} take {size} bytes"


RULES = [
    statuses_are_true,
    mirrors_are_ready_only_with_the_log,
    handovers_are_proven,
    waits_end,
    calls_return,
    nothing_ends_by_itself,
    probes_get_their_answers,
    chunks_keep_to_their_budget,
]


def judge_memory(history, verdict):
    peaks = {}
    for it in sorted(history.of["memory"], key=lambda it: it["mb"]):
        peaks["N13" if isinstance(it["who"], int) else "N27"] = it
    for promise, it in peaks.items():
        verdict.tried(promise)
        verdict.measured(promise, it["mb"], f"at most {it['mb']} MB")
        if it["mb"] > it["limit"]:
            verdict.breaks(promise, f"a peak of {it['mb']} MB, against {it['limit']}")


def judge_delays(history, verdict):
    """The machine may be busy, so a delay counts only if a control was quick at the same time.

    The requests that are compared have a `lane`: a name for their kind.
    """
    waits, retried = defaultdict(list), Counter()
    for it in history.of["insisted"]:
        waits[it["lane"]].append(it["t"] - it["sent"])
        retried[it["lane"]] += bool(it.get("retries"))
    answered_at = {
        (it["prefix"], it["first"]): it["t"]
        for it in history.of["answered"]
        if all(state != "refused" for state, *_ in it["outcomes"])
    }

    for it in history.of["compare"]:
        promise, lane, limit = it["promises"], it["lane"], it["limit"]
        groups = [group for group in history.of["group"] if group["prefix"] == lane]
        mine = waits[lane] + [
            answered_at.get((lane, group["first"]), it["t"]) - group["t"] for group in groups
        ]
        worst, control = max(mine, default=0), max(waits[it["control"]], default=1e9)
        late = sum(wait > limit for wait in mine)
        story = (
            f"{'groups of payments' if groups else lane} waited up to {worst:.1f} s "
            f"({late} of {len(mine)} over {limit} s), and the control {control:.1f} s"
        )
        if groups:
            span = groups[-1]["t"] - groups[0]["t"]
            story += f"; {sum(group['count'] for group in groups):,} payments in {span:.0f} s"
            story += "".join(f"; {one['what']}: {one['value']:.0f}" for one in history.of["figure"])
        elif not retried[it["control"]]:
            verdict.tried(promise)
            if retried[lane] > len(mine) / 4:
                verdict.breaks(promise, f"{story}; only it was refused, {retried[lane]} times")

        if late and control > worst / 3:
            verdict.skip(promise, f"the machine is too busy: {story}")
            continue
        verdict.tried(promise)
        verdict.measured(promise, worst, f"at most {worst:.1f} s")
        if late:
            verdict.breaks(promise, story)
