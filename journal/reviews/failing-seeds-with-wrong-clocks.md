# The seeds with wrong clocks that still fail

Runs of `tidelog-sim run --time` on new seeds found these. None shows a fork or a lost transaction. Each replays with `tidelog-sim replay SEED --time` at d3a253a0.

| seed | how it ends | what is known |
| --- | --- | --- |
| 902100924 | Nothing is ordered for 214 s. | Six honest validators of eight are the whole quorum, and a lifted throttle's queue keeps one of them silent for 108 s after the faults. Only four clocks are right, and a liar claims the minute, so the voters then wait 70 s for a tick. It still fails, and passes if queues drain in 5 s. |
| 902101665 | Nothing is ordered for 230 s. | A quorum answers some validators only about 110 s after the faults. Three clocks are late, so they then wait for the silent liars. It has another history now, and passes. |
| 902101319, 902101965 | Accepted batches are unordered 180 s after the faults. | [Lanes could not tick](../bugs/time/a-stall-left-lanes-unable-to-tick.md), and the voters waited for them in vain. Both pass now. |
| 902102208 | A gateway's keys are pending. | The log keeps its time, but each block takes about 10 s. It has another history now, and passes. |
| 902101210 | A validator speaks in an instance that it has forgotten. | The history has no witnesses, and two of that validator's roll-backs in a row went unnoticed. It sends a `NewView` just after it has begun to recover. [The checker was at fault.](../bugs/testing/simulator-blamed-a-message-from-before-a-recovery.md) |

Any change of timing gives a seed another history. At ca31c0c2, one of about 690 histories failed for such a reason, and at d3a253a0 five of about 870.
Of the 2,000 seeds from 903000000 on, seven failed at caeb130e, and three at e459af59, whose lanes can tick. The counts are too small to prove a gain.
In those three, 903000466, 903001384 and 903001386, a gateway did not finish within 180 s. The first was [a fault of the simulator](../bugs/testing/simulator-forgot-keys-that-a-folder-keeps.md), and we did not trace the others.
All 2,000 pass at b6300ec3.

The simulator allows 180 s from the end of the faults, of which [a queue may take 120 s](../bugs/testing/simulator-s-endless-queue.md). Rule X16 allows a longer wait than the rest.
We left that limit alone, since no longer one would be as strict. `a_bare_quorum_saves_within_three_minutes_of_wrong_clocks` plays the first seed, and is expected to fail.

With `--mirrors`, seed 902100285 fails because a gateway backs off for 141 s, as rule X8 allows in so slow a log. Given longer, it pays its keys.
That [has been mended](../bugs/gateway/gateway-yielded-to-an-idle-copy.md).
