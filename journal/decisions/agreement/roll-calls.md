# Replacing a silent leader at once

**The problem.** When the leader's region hangs, nobody should wait over 3 s. In `lost-region-32`, even firms that never left their validator waited 2.9 to 4.2 s,
all of it for the order. A silent leader was found out in one of two ways, and both were slow. The order had to be overdue, which with ten busy lanes takes 2½ timeouts.
Or a pong had to be 0.8 s late, after a ping that comes every 0.5 s at 32 validators and every 2 s at 128.

**Conditions.** `cargo run --example waits -- dead-region --seconds 5`: the simulator in the lab's four regions, with ten busy lanes, up to 5 ms of jitter, and no limit on
links or processors. The *stall* is the longest time in which nothing is saved. Times are in seconds, and a range covers six seeds. Those meet only two or three turns of the rotation.

| | stall | longest wait |
| --- | --- | --- |
| 32, the leader dies: before | 1.50 to 1.83 | 2.07 to 2.60 |
| with roll calls | 0.88 to 0.96 | 1.45 to 1.72 |
| 32, its region dies: before | 1.96 to 2.25 | 2.55 to 3.23 |
| with roll calls | 1.31 to 1.51 | 1.87 to 2.18 |
| with [relays](relays.md) too, one seed | 0.96 | 1.55 |
| 128, its region dies, one seed: before | 2.80 | 3.55 |
| with roll calls | 1.56 | 2.20 |
| with relays too | 1.07 | 1.74 |

*Before* is `--roll-calls false`, which already has the two small rules below.

On kernel links and a quiet machine, `lost-region-32` first had a stall of 0.99 s and a longest wait of 3.19 s, which misses. With shorter pauses of early tips, and other work on gateways and offers,
two runs passed: stalls of 0.58 and 0.59 s, and longest waits of 2.74 and 2.48 s.

## The options

- **Heartbeats from the leader,** with a complaint after 400 ms without one. We dropped this on paper, for three reasons. An idle leader must be allowed to be quiet, so a liar could depose it
  by showing a certificate to everybody else. When f + 1 downlinks collapse, their owners all miss the heartbeats, and depose a good leader. And the leaders of the later views would need heartbeats too.
- **A roll call,** which we built (V2). A busy leader is heard from all the time anyway. When it is not, the voter brings its next ping forward. The other answers show whether
  the voter's own link works, and which of the later leaders are gone too. By arithmetic that is about 0.1 s slower than heartbeats, and it needs no new message.
- **A standby in another region,** named in each cut, to lead view 1. By arithmetic it gains up to 0.25 s over a leader from the rotation in Asia or South America. But relays gain
  about as much for such a leader. A standby would change the cut's format, and a liar would name a liar, which leaves only one view to the rotation. It was not built.

Two small rules came with it, and were not measured apart. A first silence after 30 calm seconds earns no ban and no 5 s of wariness. Before, two leaders from the rotation, one of them in Asia,
shared the lead for those 5 s. And a cut that the dead leader had locked names it again, so that view is complained of before its instance opens.

## False depositions

In one run of `lost-region-32` on a machine that was saturated throughout, with a load average of up to 270 on 32 cores, two leaders were deposed in 100 s that no fault had struck.
One was logged as silent, and the other may have been silent or overdue. No stall in that run exceeded 1.33 s. We have no such run without roll calls.
On a quiet machine, the validator whose log we read saw no needless deposition in 480 s of six runs.

A roll call does not find a leader whose link has collapsed, since that one is still heard from.

## Later runs of the lost region

After [the changes for the drop](../../measurements/the-drop-at-128.md), `lost-region-32` missed its 3 s in three runs of three, with longest waits of 3.8, 3.1 and 5.7 s. Saving as a whole stalled for under a second each time, so the waits are probably those of gateways that had to move.
Other tenants took up to 54, 46 and 31% of the processors. The worst wait came in the least disturbed run, so noise may not be the cause. [Traces](../gateway/gateway-failover.md#the-lost-region-traced) later showed four causes.
