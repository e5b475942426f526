"""Holds the record of one scenario against the promises. It knows nothing but the record.

A rule takes the `History`. For each case that it meets, it yields the ids of the promises at stake,
and either what is wrong or something false.
"""

from collections import Counter

from promises.harness.record import Log
from promises.judge import by_events, by_keys, by_log, by_time
from promises.judge.history import History
from promises.verdict import Verdict


def judge(events: list[dict], log: Log) -> Verdict:
    history, verdict, cases = History(events, log), Verdict(), Counter()
    # A scenario that was cut short has no final log.
    final_rules = by_log.RULES + by_keys.RULES + by_time.RULES if history.end is not None else []
    for rule in by_events.RULES + [by_keys.answers_are_final] + final_rules:
        for promises, wrong in rule(history):
            cases[promises] += 1
            if wrong:
                verdict.breaks(promises, wrong)
    for promises, count in cases.items():
        verdict.tried(promises, count)
    by_events.judge_memory(history, verdict)
    by_events.judge_delays(history, verdict)
    for it in history.of["skipped"]:
        verdict.skip(it["promises"], it["why"])
    return verdict
