"""Four validators and two gateways that can lose power, with their clients and their judge."""

import itertools
import json
import queue
import random
import re
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from promises.harness.world import is_cue
from promises.messages import SUBMIT, submit_request, submit_response
from promises.power.machines import LOSSES, Gateway, Validator
from promises.power.payer import Payer
from promises.power.rig import (
    ACCEPTED,
    HEALS,
    NODES,
    NOT_ACCUSED,
    ONE_LOG,
    PORT,
    QUIET,
    REFUSED,
    SAVED,
    UNHARMED,
    Stuck,
    entry_id,
    status,
    until,
)
from promises.wire import Stream, call

HEALS_WITHIN = 60
# A validator says this after each start, until it has listed its archive (rule S9).
LISTING = "it is searching its disk and archive for what it must restore"
ALARM = re.compile(r".*(panicked|ERROR).*")


class Cluster:
    def __init__(self, rig):
        self.rig, self.dice, self.is_over, self.threads = rig, rig.dice, False, []
        rig.found()
        self.validators = [Validator(rig, node) for node in NODES]
        self.gateways = [Gateway(rig, 0, node=1), Gateway(rig, 1, node=3)]
        self.machines = self.validators + self.gateways
        self.payers = [Payer(rig, self.gateways[0], 2000)]
        self.payers += [Payer(rig, self.gateways[1], 5000, forgets=True)]
        # By id: who has accepted a plain transaction. Then the refused ids, and the saved answers.
        self.accepted, self.refused, self.saved = {}, set(), {}
        # When the newest transaction that is saved was sent.
        self.last_saved = 0
        # The validators' processes that have been seen past the listing.
        self.have_listed = set()

    # Cuts and starts.

    def cut(self, victims, loss=None):
        for it in self.machines:
            if it.has_ended():
                raise Stuck(HEALS, f"{it.name} ended by itself: {it.last_words()}")
        for it in victims:
            it.kill()
        for it in victims:
            it.cut(loss or self.dice.choice(LOSSES * 3 + ["all"]))

    def running(self):
        return [it for it in self.machines if it.process]

    def _start(self, machine):
        if machine is self.gateways[0]:
            # Its budget grows with its records, so that segments stay small and the index busy.
            records = [*machine.folder.glob("journal/*"), *machine.folder.glob("links/*")]
            held = sum(it.stat().st_size for it in records)
            machine.start("--disk-mb", max(64, 20 + held * 3 // 2 // 10**6))
        elif machine is self.gateways[1]:
            machine.start("--disk-mb", 64)
        else:
            machine.start()

    def start(self, machines, chance=0.0):
        """Starts them, and with this chance cuts each again as it starts."""
        while machines:
            again = [it for it in machines if self.dice.random() < chance]
            for it in again:
                it.aim(self.dice.randint(1, self.dice.choice([12, 40, 120])))
            for it in machines:
                self._start(it)
            for it in machines:
                if it in self.gateways and not it.serves():
                    raise Stuck(HEALS, f"{it.name} does not start: {it.last_words()}")
            until(lambda: all(it.hangs_at for it in again), 0.7)
            self.cut(again)
            self.rig.counts["cuts in a start"] += len(again)
            machines, chance = again, chance * 0.9

    def saves_again(self):
        since = self.rig.now()

        def has_news():
            return self.last_saved > since or any(it.has_ended() for it in self.machines)

        if not until(has_news, HEALS_WITHIN):
            raise Stuck(HEALS, f"nothing is saved for {HEALS_WITHIN} s: {_overview()}")

    # Clients. Plain transactions are never sent again, so nothing hides their loss.

    def start_clients(self):
        for node in NODES:
            for work in self._watch, self._stream_plain, self._post_plain, self._post_plain:
                self._repeat(work, node)
        for payer in self.payers:
            for work in self._post_payment, self._post_payment, self._abandon_payment:
                self._repeat(work, payer)
            self._repeat(self._stream_payments, payer, [])

    def _repeat(self, work, *arguments):
        dice = random.Random(f"{self.rig.seed}/{len(self.threads)}")

        def again_and_again():
            try:
                while not self.is_over:
                    work(dice, *arguments)
                    time.sleep(0.05)
            except Exception:
                self.rig.mishaps.append(traceback.format_exc())

        self.threads.append(threading.Thread(target=again_and_again, daemon=True))
        self.threads[-1].start()

    def _stream_plain(self, dice, node):
        with suppress(OSError):
            stream, sent = Stream(PORT + node, SUBMIT), []
            while not self.is_over and stream.is_open:
                data = b"plain" + dice.randbytes(dice.choice([30, 300, 3000, 50_000]))
                sent.append(entry_id(data))
                with suppress(OSError):
                    stream.send(submit_request(len(sent) - 1, [data]))
                time.sleep(0.04)
                with suppress(queue.Empty):
                    while message := stream.answers.get_nowait():
                        for news in submit_response(message):
                            self._heard(
                                node, news["outcome"], sent[news["first"] :][: news["count"]]
                            )
            stream.close()

    def _heard(self, node, outcome, ids):
        self.rig.note("news", node=node, outcome=outcome, ids=ids)
        if outcome == "accepted":
            self.accepted.update(dict.fromkeys(ids, node))
        elif outcome == "refused":
            self.refused.update(ids)

    def _post_plain(self, dice, node):
        data, sent = b"plain" + dice.randbytes(200), self.rig.now()
        code, body = call(PORT + node, "/v1/transactions", data)
        if code == 200:
            self.saved[entry_id(data)] = answer = json.loads(body)
            self.last_saved = max(self.last_saved, sent)
            self.rig.note("saved", node=node, **answer)

    def _post_payment(self, dice, payer):
        known = payer.remembered(list(payer.bodies)[-300:], 6)
        key = dice.choice(known) if known and dice.random() < 0.3 else payer.new_keys(dice, 1)[0]
        until(lambda: payer.post(key) or self.is_over, 120, 0.1)

    def _abandon_payment(self, dice, payer):
        [key] = payer.new_keys(dice, 1)
        payer.post(key, timeout=0.02)
        if payer.state(key) == "pending":
            payer.abandoned.add(key)
        time.sleep(0.2)

    def _stream_payments(self, dice, payer, unanswered):
        def more():
            time.sleep(0.04)
            known = payer.remembered(list(payer.outcomes)[-5000:], 6) if dice.random() < 0.1 else []
            return payer.new_keys(dice, 15) + dice.sample(known, min(len(known), 30))

        payer.stream(unanswered, more, lambda: self.is_over)

    def _watch(self, _, node):
        validator = self.validators[node]
        process, said = validator.process, status(node)
        wiped = [it.node for it in self.validators if it.was_wiped]
        if accused := [it for it in said.get("accused", []) if it not in wiped]:
            self.rig.breaks(NOT_ACCUSED, f"{node} accuses {accused}")

        # A real loss has the words of the listing too. So they may not come back in one process,
        # and each cut looks at the lists of losses.
        state, detail = said.get("state"), said.get("detail", "")
        is_same_process = process is not None and process is validator.process
        if is_same_process and state == "voting" and LISTING not in detail:
            self.have_listed.add(process)
        if not is_same_process or process not in self.have_listed:
            detail = detail.replace(LISTING, "")
        is_harmed = state in ("recovering", "halted") or re.search(
            "damage|restor|repair|disk", detail
        )
        if is_harmed and not validator.may_restore:
            self.rig.breaks(UNHARMED, f"{node} at {self.rig.now():.1f} s is {state}: {detail}")
        time.sleep(0.1)

    # The end.

    def judge(self, patience=HEALS_WITHIN):
        rig = self.rig
        self.saves_again()
        self.is_over = True
        for it in self.threads:
            it.join(25)
        for it in self.payers:
            it.finish(patience)
        if not until(lambda: all(map(_is_well, NODES)), patience, 0.2):
            rig.breaks(HEALS, f"not all are well: {_overview()}")
        for node in NODES:
            self._watch(None, node)

        log = rig.read(0)
        # With 0 gone, what 1 has thinned must come from the archives.
        self.cut(self.validators[:1], "none")
        self._compare_logs(log)
        self._judge_plain(log)
        for it in self.payers:
            it.judge(log)

        self.cut(self.machines[1:], "none")
        for it in self.machines:
            if found := ALARM.search(it.log.read_text(errors="replace")):
                rig.breaks(QUIET, f"{it.name}: {found[0][:300]}")

        rig.stage = "in the closing runs of fsck, with all else judged"
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda it: it.fsck(is_settled=True), self.validators))
        for it in self.validators:
            objects = it.root.glob("data/archive/*/**/*")
            rig.counts["objects in archives"] += sum(path.is_file() for path in objects)

    def _compare_logs(self, log):
        """Validator 2 is read whole. A thinned log is slow, so of 1 only 32 runs of 100 slots."""

        def compare(node, positions):
            other = self.rig.read(node, positions[0][0], len(positions))
            if odd := [at for at in positions if other.get(at) != log[at]]:
                self.rig.breaks(
                    ONE_LOG, f"{node} differs from 0 in {len(odd)} entries, from {odd[0]}"
                )

        runs = [list(group) for _, group in itertools.groupby(log, lambda at: at[0] // 100)]
        older, newest = runs[:-12], runs[-12:]
        sample = newest + self.dice.sample(older, min(20, len(older)))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(compare, [2] + [1] * len(sample), [list(log)] + sample))

    def _judge_plain(self, log):
        rig, ids = self.rig, {entry.id for entry in log.values()}
        for it in self.accepted.keys() - ids:
            rig.breaks(ACCEPTED, f"{it[:16]}, accepted by {self.accepted[it]}, is not in the log")
        for it in self.refused & ids:
            rig.breaks(REFUSED, f"{it[:16]} is in the log")
        for it, answer in self.saved.items():
            entry = log.get((answer["slot"], answer["index"]))
            if not entry or entry.id != it:
                rig.breaks(SAVED, f"{it[:16]} is not at {answer['slot']}.{answer['index']}")
        rig.verify([answer["receipt"] for answer in self.saved.values()])
        rig.counts.update({"accepted": len(self.accepted), "entries in the log": len(log)})


def _is_well(node) -> bool:
    said = status(node)
    return (
        bool(said) and is_cue(said) and (said["vote_only"] or said["retrieved"] == said["ordered"])
    )


def _overview() -> list:
    shown = "state", "ordered", "retrieved", "unrestored_slots", "detail"
    return [{key: said.get(key) for key in shown} for said in map(status, NODES)]
