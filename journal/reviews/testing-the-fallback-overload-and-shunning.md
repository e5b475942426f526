# Testing the fallback, the overload rules and shunning

**Nothing was lost, no answer was wrong, nothing stalled for good, and no honest peer was shunned.** Two smaller faults were mended.

The tester wrote none of [the fallback to whole batches](../decisions/reading/falling-back-to-whole-batches.md), the rules on overload (V8), shunning (M5) or the changes to early tips and catching up.
All figures are single runs of a release build on loopback. Other work kept the machine's 32 cores full, at load averages of 150 to 520.

## The fallback

Two clusters had three mirrors each, once with two shards for each mirror. Four applications sent about 5,500 sealed payments to several topics. Two in five had a deadline, and about 135 expired.
A follower and a polling gateway read one topic throughout. After each step, a plain read, a current read and a read of a period were compared with the gateway's answers.

| step | the follower and the gateway caught up within | a single read took |
| --- | --- | --- |
| Two mirrors die. Then a charter passes, and the last mirror restarts. | 2 s | 3.1 to 3.3 s |
| One mirror is dead and another frozen, also across a charter. | 6.2 s | 3.2 to 10.8 s |
| The last mirror is wiped, or all die and one returns empty. | 9.4 s | 3.4 to 3.9 s |
| A shard of the last mirror dies. | 0.1 s | 3.5 to 4 s |

Every reader got exactly the saved payments, in order. The 9.4 s are the rest of 10 s after no source has served whole batches. A statement failed as it should while two mirrors were down, and named them.
The export of a topic kept every row across the fallback, a charter, its own restarts and a standby's takeover. Python was tried only by its tests.

[A fallback kept its first reason](../bugs/reading/a-fallback-kept-its-first-reason.md), and a read that no mirror served gave no remedy. The test of the command also read a log without waiting for its line, and failed once in 26 runs. That log was not kept, so either may have been the cause.

## Shunning

No node logged a shunning in two rounds of these, among four validators with mirrors and shards:

- A validator, a mirror and a shard were paused through two changes of keys.
- A validator was paused through the change of its own keys.
- A disk of the epoch before was put back.
- A validator was wiped during a change of keys, and a coordinator with a shard during a charter.

An honest peer would also be shunned if it sent a list that is longer than its receiver decodes. For one run, the simulator therefore encoded and decoded every message of ordering and retrieval that an honest validator sent. The first 20 seeds of all 13 kinds passed.
Releases with different wire versions do not connect, so an upgrade was not tried. Nor was a change in the number of seats on real programs.

## Standing still on a busy machine

Four validators were stopped by SIGSTOP, while applications paid one payment after another.

| what was stopped | the longest gap between two payments | the first new payment afterwards |
| --- | --- | --- |
| All, three, or all and the gateway, for 1 to 35 s (15 pauses) | | 0.08 to 1.4 s |
| Each at random, for 0.1 s on average, between runs of 30 ms | 1.1 s | 0.2 s |
| The same for 0.4 s | 4.6 s | 0.09 s |
| The same for 0.8 s | 8.7 s | 0.4 s |
| The same for 1.5 s | 13.6 s | 0.18 s |
| The same for 0.3 or 0.6 s during a change of keys (8 times) | 4.5 s | 0.11 to 0.35 s |

The longest gap is about ten times a stop, whatever that is, and none outlasts the starvation. A timer or a back-off would have bent that line.
Three more clusters ran for ten minutes beside the other work. One that was left alone had a longest gap of 0.9 s, one on a single core 1.1 s, and one at a niceness of 15 had 10.9 s.
In one such gap a certificate took 2.9 s, the leader was replaced, and the block needed view 2. The four blocks behind it followed within 0.1 s. Syncs took 0.17 s at most.

So starvation alone gives stalls of 10 s, and changes of view add steps to them. No stall of 25 s came, so those remain untraced.

## Thin voters that are needed again

Two of seven validators were on thin links in the lab. They were paused for 15 s, and later killed across a charter. Each time, two others failed just as they returned.
On 2 Mbps with 1,000 payments a second, the longest stall was 3.1 s. On 0.7 Mbps with 2,000 it was 17 s, but their chunks alone then need more than that link. All was saved in both.

## Tests

- The story of clocks that are far ahead had passed by its seed. [The cause](../bugs/time/a-doubting-leader-left-its-view-alone.md) is mended.
- The simulator again adds a seat back while its leaver holds batches. If the log then stands for want of the newcomer, the liars vote in its place until the leaver has gone. None of 480 seeds came to that, so a test of its own does.
  In that test the leaver hands its batch on every 10 s of the stall, and its plain transaction ends up in the log six times. That is the simulator's own leaver, which neither waits for a lease to end nor has the next member search for the piece, as the real one does (rule H14).
- Five known issues gained a test that is expected to fail.
- `liars/stray-floods-16` and `liars/return-16` are new, and both missed their bounds. But the machine was saturated, and waits were over 2 s before any lie. So they have yet to show their issues. In the simulator, five validators that return without lying cost no wait over 1.3 s.
