# Relays, the window, and where a good day's time goes

**The problem.** In `good-day-32` a payment took about 620 ms at the median, and the aim is 520.

## The floor

These are ms from an owner's first offer to its f + 1 acks, by the round trips alone, with the leader in North America and with early tips.

| the owner is in | North America | Europe | South America | Asia |
| --- | --- | --- | --- | --- |
| all votes go through the leader | 326 | 322 | 344 | 450 |
| each region makes the certificates itself | 255 | 297 | 319 | 396 |

Weighted by the scenario's load, the second saves 49 ms. It needs both rounds: with only commit votes sent directly, Europe decides 2 ms sooner.

## The options

**Conditions.** `cargo run --example waits`: the simulator with ten busy lanes, up to 5 ms of jitter, and no limit on links or processors. Waits are from submission to receipt,
with one seed each. Messages are those that a validator sends on control connections in a second.

| | p50 ms | p99 ms | messages |
| --- | --- | --- | --- |
| 32 validators, W = 4 | 436 | 632 | 973 |
| W = 8 | 416 | 596 | 1,127 |
| **relays** | 392 | 572 | 1,217 |
| relays and W = 8 | 372 | 540 | 1,617 |
| the same, with a block every 28 ms instead of about 38 | 368 | 540 | 1,827 |
| 128 validators, W = 4 | 528 | 760 | 668 |
| **relays** | 484 | 708 | 922 |
| relays and W = 8 | 476 | 680 | 1,001 |

**Relays** (V6) are on. Votes to everybody would save one hop within the region, for n copies instead of four, and were not built. The voters pick the relays from the reports that they
already have. Had the leader named them, a leader that lies could have switched them off. As it is, honest relays defeat `hide-decision`: at 16 validators with five liars, its p99 fell from 2.7–2.9 s to 0.8 s, in three seeds.
That is luck and no bound, since liars can be the relays. Under `slow-leader` the p99 was 1.2 to 1.8 s without roll calls and relays, and 1.0 to 2.5 s with them; the longest waits were 3.2 to 4.1 s and 3.2 to 3.6 s.

A copy names its cut. Otherwise a leader that proposed two cuts would make honest votes look false, and get their senders ignored. The copies did not fit the budget of the control connection (M5)
at 16 to 40 validators, so that grew by 0.35 MB / f.

**W stays 4.** On kernel links and a quiet machine, in one run of 30 s each, W = 8 had a p50 of 509 ms against 527, and a p99 of 843 against 907. But the machine was 69% busy instead of 61%, and there were
twice as many blocks to store and to attest. We did not run the drop with it. A cluster can be founded with it, and the lab has `--window 8`.

## Early tips were paused a quarter of the time

In both of those runs, no batch was proposed early from second 10 to 15, and hardly any in the first five. One late proposal paused early tips for 5 s, and a batch then took 555 ms to its block instead of
368 to 418. A first pause now lasts 0.32 s, and only relapses bring it back to 5 s (V5). We do not know why a proposal is late on a good day. BBR's probing of the round trip is a guess.

With that, and with other work on offers and mirrors in between, whole runs on kernel links and a quiet machine gave this, in ms. Over 95% of the good day's batches were proposed early.

| | p50 | p99 | the worst firm's p99 |
| --- | --- | --- | --- |
| `good-day-32`, two runs | 501 and 501 | 791 and 779 | 903 and 927 |
| with W = 8, one run | 481 | 811 | 1,023 |
| the scenario's limits | 520 | 750 | 900 |

**Both tails miss.** `drop-32` had a p99 of 1,167 and a longest wait of 2,006 before the shorter pause, and 1,743 and 4,507 after it, which misses the limit of 3,500. Those are single runs, and we do not know
whether the pause is the cause. Once the drop had settled, about a tenth of the batches were early in both.

## What is left at 128

In a trace of `firms-128` on 131 machines, from before these changes, early tips gained almost nothing. A batch reached a proposal in about 170 ms instead of 325, but the lock votes then took about 260 ms instead of 130.

- *Our first guess was that voters are not offered the chunks.* That was wrong: the median batch went to all 127 peers.
- A cut waits for the slowest of its batches. South America's voters waited 75 ms on average for chunks, against 20 to 25 in Europe and North America. An owner in Asia sent the leader's chunk first, and the last ones up to 60 ms later.

The order of offers is one remedy. Another, which we have not tried, is a leader that holds each lane's early tip back by as long as its certificates have been later than its round trip explains.
