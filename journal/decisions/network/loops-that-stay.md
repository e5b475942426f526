# The loops that stay

*This page describes commit babd862, which was never released.*

**The problem.** The aim was at most 15 feedback loops, by deleting each one whose removal costs under 10% in every case.
[The list](../../../docs/internals/tuning.md) had 22, and for several of them its figures were old, or showed little. The simulator could not help, since
its links had no rate and it did not run the pacing.

## Pacing in the simulator

Each simulated validator now has the real `Pacing`, and a link that is one first-in-first-out queue in each direction. The first 200 seeds
then took 44 million events and 230 s of one core, where they had taken 27 million and 165 s.

At first seed 62 did not catch up within 180 s. The simulator delays each message by a random 15 to 150 ms, to shuffle events. That looks
to pacing like a queue that never drains. Stamps are now corrected for those delays, and the seed passes. So seeds do not show what
jitter of that size would do on a real network, and this seed suggests that it would nearly stop downloads.

## What each loop is worth

These are cases of `cargo run -p tidelog-sim --example ablation`, with one loop switched off. Each is **one seed** and 15 s, on links of
20 Mbps between four continents. Times are until saved, in seconds.

| loop | case | with: KB/s, p50, p99 | without | so |
| --- | --- | --- | --- | --- |
| sources' rates | `lopsided` | 751, 3.5, 7.6 | 634, 4.3, 10.0 | stays |
| | `drop` | 873, 1.25, 3.6 | 872, 1.26, 3.6 | |
| thin leaders | `drop-64` | 634, 1.15, 3.4 | 555, 3.6, 8.9 | stays |
| | `drop`, `more-than-f-drop` | | the same history | |
| busy lanes | `few-lanes-64` | 4, 0.54, 0.65 | 4, 0.60, 0.81 | stays |
| asking for proofs | `hide-decision` | 21, 1.14, 3.1 | 22, 1.42, 5.7 | stays |
| a late order | `more-than-f-drop` | 785, 1.59, 4.1 | 783, **1.26, 3.8** | see below |
| the timeout that follows asynchronous views | `slow-disks` | 27, 2.5, 4.4 | the same history | see below |
| | `slower-disks` | 18, 5.5, 9.5 | 19, 5.8, 10.4 | |
| urgent readers first | `late-readers`, `more-than-f-drop` | | the same history | stays, for its test in the model |

The late order and the timeout are there for full processors, which the simulator does not have. So they were tried with kernel links too,
one run each, in the `dev` profile and on a saturated machine.

| scenario | with all loops | without |
| --- | --- | --- |
| `drop`: tx/s and p99, from 10 s on | 70,120 and 2.38 | 68,526 and 2.29, without those two and thin leaders |
| `crowded`, on five processors: tx/s of 995 | 175 | 0.03 without the timeout, and 0 without both |

`crowded` failed even with all loops, so this is weak evidence. But it is the case that those two are for, it got worse, and older runs agree.
They stay. They are the likeliest to go if a release build on an idle machine shows less.

**Merging the credit window into the sockets' pace** was tried as well, so that a peer would have one share and not two. Sources then
held too much credit, and four tests of the model failed with each of eight seeds. The share of a link in one of them fell from over 0.85 to 0.55.

Not measured again: the cap for acknowledgements, since the simulator has no TCP, and the client's loops, which it does not run.

**The choice.** No loop was deleted, and the aim is missed. The wrong guess was that a loop with no figure is worth nothing: skipping
thin leaders changes nothing at 16 validators, and at 64 it cuts the median to a third.
