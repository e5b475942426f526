"""An application of one gateway: what it sent, what it was told, and promises P1 to P3."""

import hashlib
import json
import queue
import time
from contextlib import suppress

from promises.messages import PAY, outcomes, payment
from promises.power.rig import FINAL, FINISHES, ONCE, SAVED, payments, until
from promises.wire import Stream, call

MOST_GROUPS_UNDER_WAY = 8


class Payer:
    """If the gateway `forgets`, its account keeps keys for only 1 s, and it drops its oldest segments."""

    def __init__(self, rig, gateway, size, forgets=False):
        self.rig, self.gateway, self.size, self.forgets = rig, gateway, size, forgets
        # Each key, and the gateway's last segment before it was first sent.
        self.born = {}
        # When a group that had been sent only once was last answered.
        self.caught_up_to = 0
        # By key: its position, and the bytes of its answer over HTTP.
        self.outcomes, self.bodies = {}, {}
        # Keys that were left pending, and keys that were sent when they may have been forgotten.
        self.abandoned, self.excused = set(), set()

    def new_keys(self, dice, count):
        keys = [f"{self.gateway.name}-{dice.getrandbits(64):016x}" for _ in range(count)]
        self.born |= dict.fromkeys(keys, self.gateway.segments()[1] if self.forgets else 0)
        self.rig.note("keys", keys=keys)
        return keys

    def data(self, key):
        return hashlib.shake_128(key.encode()).digest(self.size)

    def remembered(self, keys, margin=2):
        """Those that the gateway cannot have forgotten yet, by a `margin` of segments."""
        first = self.gateway.segments()[0] if self.forgets else 0
        return [key for key in keys if first == 0 or self.born[key] >= first + margin]

    def _excuse(self, keys):
        """To be called after any sending of `keys` is over."""
        self.excused |= set(keys) - set(self.remembered(keys))

    def _told(self, key, outcome):
        if self.outcomes.setdefault(key, outcome) != outcome and key not in self.excused:
            self.rig.breaks(FINAL, f"{key} was {self.outcomes[key]}, and is {outcome}")

    def post(self, key, timeout=20) -> bool:
        """Returns whether the key has an outcome."""
        path, headers = "/v1/transactions?topic=t", {"Idempotency-Key": key}
        code, body = call(self.gateway.port, path, self.data(key), headers, timeout)
        self._excuse([key])
        if code or timeout > 1:
            self.rig.note(
                "post", key=key, code=code, body=body.decode()[: 60 if code == 200 else 400]
            )
        if code == 200:
            answer = json.loads(body)
            self._told(key, (answer["slot"], answer["index"]))
            if self.bodies.setdefault(key, body) != body and key not in self.excused:
                self.rig.breaks(FINAL, f"{key} got other bytes")
        elif code not in (0, 429, 503, 504):
            self.rig.breaks(FINAL, f"{key} got {code} {body[:300]}")
        return code == 200

    def state(self, key):
        code, body = call(self.gateway.port, f"/v1/transactions/{key}", timeout=5)
        answer = json.loads(body) if code == 200 else {}
        state = answer.get("state", {404: "unknown", 500: "damaged"}.get(code))
        self.rig.note("get", key=key, state=state)
        if state == "saved":
            self._excuse([key])
            self._told(key, (answer["slot"], answer["index"]))
        return state

    def stream(self, groups, more=lambda: None, stops=lambda: False):
        """Sends `groups` of keys over gRPC, and then those of `more`. The unanswered stay there."""
        sent, stream, resent = 0, None, len(groups)
        with suppress(OSError):
            stream = Stream(self.gateway.port, PAY)
            while not stops():
                if sent == len(groups) < MOST_GROUPS_UNDER_WAY and (group := more()):
                    groups.append(group)
                if sent < len(groups):
                    group = [payment(key.encode(), self.data(key), b"t") for key in groups[sent]]
                    stream.send(b"".join(group))
                    sent += 1
                if not groups:
                    break
                with suppress(queue.Empty):
                    answer = stream.answers.get(timeout=0.005 if sent == len(groups) else 0)
                    if answer is None:
                        break
                    if not self._answered(groups[0], outcomes(answer)):
                        break
                    groups.pop(0)
                    sent, resent = sent - 1, resent - 1
                    if resent < 0:
                        self.caught_up_to = self.rig.now()
        if stream:
            stream.close()
        self._excuse([key for group in groups for key in group])

    def _answered(self, keys, answers) -> bool:
        """Returns False if some must be sent again."""
        self.rig.note("submit", keys=keys, outcomes=answers)
        self._excuse(keys)
        for key, (state, slot, index) in zip(keys, answers, strict=True):
            if state != "refused":
                self._told(key, (slot, index) if state == "saved" else state)
        return all(state != "refused" for state, *_ in answers)

    def retry(self, keys, seconds=60):
        """Sends them all again. Each must get an answer, and the one it had."""
        groups = [keys[at : at + 50] for at in range(0, len(keys), 50)]
        end = time.monotonic() + seconds
        while groups and time.monotonic() < end:
            self.stream(groups, stops=lambda: time.monotonic() > end)
            time.sleep(0.1 if groups else 0)
        self.rig.counts["keys retried"] += len(keys)
        if groups:
            self.rig.breaks(FINISHES, f"{groups[0][0]} has no answer after {seconds} s")

    def finish(self, seconds=60):
        """What was left pending must have an outcome by now, and all answers must be as before."""
        end = time.monotonic() + seconds
        for key in self.remembered(self.abandoned):
            until(lambda: self.state(key) not in (None, "pending"), end - time.monotonic(), 0.2)
            self.rig.counts["pending keys left alone"] += 1
            if key not in self.outcomes and self.remembered([key]):
                self.rig.breaks(FINISHES, f"{key} was pending, and is {self.state(key)}")
        for key in self.remembered(list(self.bodies), 4):
            self.post(key)
        self.retry(self.remembered(list(self.outcomes), 4), seconds)

    def judge(self, log):
        found = payments(log)
        self.rig.counts["keys"] += len(self.born)
        self.rig.counts["keys excused as forgotten"] += len(self.excused)
        for key in self.born.keys() - self.excused:
            if len(copies := found[key]) > 1:
                self.rig.breaks(ONCE, f"{key} counts at {copies}")
            elif key in self.outcomes and [self.outcomes[key]] != copies:
                self.rig.breaks(SAVED, f"{key} was {self.outcomes[key]}, and is at {copies}")
        self.rig.verify([json.loads(it)["receipt"] for it in self.bodies.values()])
