# Leaders that lie

**The problem.** An independent review of 0.1 found that liars who sign nothing false could take the p99 from
0.9 s to 27 s. The view timer stood still while f + 1 claimed to be ahead, leaders were ranked by their own word, and
a leader named its successors. We built those lies first. In the lab, the first 50 s of `liars/leaders-16` (20 s of each
lie) then had a p99 of 15.1 s.

**Conditions.** *Simulator:* 16 validators in the lab's four regions, a transaction every 10 ms, no limit on links or
processors, and five liars or a fault from second 10. Figures are from submission to receipt, in seconds, one run each.
*Lab:* kernel links, on a machine that others were using.

| simulator, 70 s | 0.1's policy: p50, p99 | at bda8fd3 |
| --- | --- | --- |
| a good day | 0.60, 0.82 | 0.60, 0.80 |
| the leader dies | 0.61, 1.37 | 0.61, 1.59 |
| its region dies | 1.00, 1.88 | 1.02, 2.68 |
| five die | 1.05, 1.87 | 1.00, 2.20 |
| `hide-decision` | 4.84, 13.12 | 1.21, 2.05 |
| `slow-leader` | 1.51, 3.87 | 1.29, 2.31 |
| `censor` | 1.00, 5.74 | 0.89, 3.68 |
| `false-reports` | 1.07, 3.35 | 1.30, 3.21 |

The lies were rewritten in between, to attack the new mechanisms. Dispersal was still that of 0.1.
The dead region is the price: a leader from the rotation may be far away or dead itself, where 0.1 had named a good one.

In the lab, all of `leaders-16` passed at bda8fd3, with a p50 of 1.08 s and a p99 of 2.43 s. With 2% of the packets lost
no view failed in 35 s. At n = 128 in the simulator, with 42 liars of the three kinds in `liars-128` (but no leeches) that
later die, the p50 was 1.69 s and the p99 3.45 s.

With the links shared as in 1aec2a4, and liars that also forge the mesh's stamps, one run each passed:

| scenario | p50, p99 | readable, p99 |
| --- | --- | --- |
| `leaders-16` | 1.37, 2.48 | 3.01 |
| `false-reports-16` | 1.21, 2.22 | 4.90, of 5 allowed |
| `junk-16`, 35 s | 0.71, 0.94 | 2.27 |

A run of `false-reports-16` cut to 35 s missed the last bound, with 5.86 s. Serving downloads took 75 Mbps of the mean uplink there.

**The design** is V1 to V4 of [the specification](../../../docs/internals/protocol.md#leader-views), which also has the bound.

## A leader that stays, or rotation

Both are the same code. A term of W instances is pure rotation.

| term, instances | good day, 200 s: p50, p99 | five dead | `hide-decision` | `slow-leader` |
| --- | --- | --- | --- | --- |
| 4 | 0.82, 1.14 | 1.31, 2.14 | 1.21, 2.72 | 1.10, 1.61 |
| 64 | 0.61, 1.02 | 1.03, 2.06 | 1.07, 2.79 | 1.43, 2.40 |
| **512** | 0.60, 0.81 | 0.99, 1.94 | 1.13, 2.78 | 1.29, 2.25 |
| endless | 0.60, 0.80 | 0.99, 1.94 | 1.18, 2.78 | 1.30, 2.25 |

Rotation costs 0.22 s on every good day, and wins about as much back under a slow leader. That flatters it: our
`slow-leader` is built to keep a lead, and does not use a single turn to the full. A term of 512 costs nothing
measurable, and still gives honest leaders their turn. It is the timer that bounds the delay, and not the term.

## What each loop is for

Agreement's policy had 22 constants. The timer's back-off, the count of blocks that leave a lane out,
the watch for late blocks, the test for a shared site and the second threshold for silence are gone. Six loops and 15
constants remain, besides the length of a term. That is not the third that we aimed for.

| loop | case, in the simulator | with it | without |
| --- | --- | --- | --- |
| overdue time adds up | a leader that is always a little late | complained of | never |
| silent leaders are skipped | the best region dies: p99 | 2.95 | 4.68 |
| proofs are asked of f + 1, besides the back-off for whole decisions | `hide-decision`: p50, p99 | 1.13, 2.78 | 1.71, 5.09 |
| the timeout follows asynchronous views | every sync takes up to 0.4 s: p50, asynchronous blocks | 2.97, 11 | 3.52, 37 |
| no better leader is sought for 5 s after a failure | `hide-decision`, 150 s: blocks that needed a later view | 38 | 80 |
| bans grow | the same, 500 s | 81 | 155 |

The loops and the terms were measured on the way to bda8fd3, so the figures differ a little from the first table.

## Wrong guesses

- *Two leader views are enough.* Once the second leader came from the rotation, it was dead as often as anybody. With
  five validators dead, every quorum needs all the others and a third of the coins are lost: one instance reached view 7,
  and the p99 was 6.5 s. With a third leader view, and the next two changes, it is 2.1 s.
- *Keep passing over leaders for as long as the order is overdue.* The way round is slower than a good leader, so the
  order stayed overdue, and 12 to 20 instances in a row took it. Overdue time now starts afresh with the next named leader.
- *Whoever wins may keep the lead.* Each of the W instances names its own successor, so a failure left two or three
  leaders for good, whose blocks came in bunches. Proposers now count from the lowest of the present leaders.
- *Wait a round trip before asking for a missed decision.* Liars got that much for each decision that they hid. Asking
  every 0.2 s took the p99 from 3.1 to 2.0 s.

Two ideas were dropped on paper. If a validator stopped voting on its own timer, then with f liars silent it would stall
the leader, and the others' timers would start the same again: hence complaints. And a timer that doubles when views
fail is doubled by liars, who then lead that much more slowly.
