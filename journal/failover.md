# Moving load between validators

The client library decides where each transaction goes. It **spills what is refused at once, shifts
load by degrees as delay rises, and repeats only on evidence.**

## The problem

In `swinging-16` one client offers 30,000 tx/s, which takes 160 Mbps to disperse, to a validator
whose link swings between 80 and 544 Mbps. The slowest 1% must stay under 2.5 s, and under 1% may be
in the log twice. Sending again after a timeout cannot do both: a timeout short enough to help is
about as long as saving takes.

## Steps

The first 70 s of `swinging-16`, counted from second 10, one run each, on four 8-core virtual
machines in the optimised dev profile. The validators and the lab changed between these runs too, so
the rows show the way, and do not isolate each step. In the first three the lab reported late links.
The fourth also has the second bug under "Failures" fixed.

| policy | saved tx/s | p99, ms | repeated |
| --- | ---: | ---: | ---: |
| after a refusal, send at twice the rate of what was not refused | 78,672 | 38,911 | 0.17% |
| a window on what is neither accepted nor refused | 100,660 | 2,831 | 0.0006% |
| leave sooner, also when acceptances are late | 100,982 | 2,831 | 0.04% |
| a share that falls as delay rises, not all or nothing | 100,517 | 2,655 | 0.12% |
| and comes back over 10 s; a delay that all share blames nobody | 101,016 | 2,703 | 0 |

Only the window clearly mattered. The later steps removed oscillations that were plain in traces of
the clients, but moved p99 by no more than runs may differ. What remained was common to all: in the
worst seconds even the quickest tenth of transactions took 1.7 s. `chaos-16` passed with the fourth
policy, at a p99 of 4.9 s.

With the last policy and the validators of `e62390d`, one run each: the whole of `swinging-16` passed
(100,048 tx/s, p99 2,383 ms, no repeats), and so did `byzantine-16`, where two validators cheat their
clients (p99 4.9 s).

## Remote clients

Spreading is free only for a client whose receipts do not cross the validators' links. Remote clients
that spread turn into [a crowd](receipts.md#the-crowd), get compact receipts, find those slow, and
spread further. So they use one spare, probe seldom, and tolerate 40% more delay at home.
`slower-than-the-log-16` with remote clients that fail over, scaled to 7 validators, 15 Mbps and
9,000 tx/s for 40 s, twice each and alternately, on one machine whose cores were saturated by other work:

| remote clients | saved tx/s | p99, ms | repeated |
| --- | ---: | ---: | ---: |
| spread like nearby ones | 8,157 and 8,638 | 10,367 and 11,583 | 7% and 5% |
| stay closer to home | 9,040 and 9,027 | 1,639 and 1,511 | 0 |

## Failures

- **A rate estimated from what was not refused feeds on itself** where refusals come late. The
  heaviest client sent about 100,000 tx/s to one validator after another, and heard seconds later
  that nearly all were refused. Only an answer may open the way for more.
- **The first window made the same mistake.** Each acceptance set it to four times what was on its
  way, and a backlog refilled it at once. When `third-slow-16` was overloaded, validators refused
  about a million transactions a second. Growing it only by accepted bytes brought that to 20,000 to 50,000
  once the drop's first seconds were over. The model cluster of the policy's tests showed neither
  bug, because its refusals are instant.
- **Forgetting that home was bad** after 30 s gave a validator that drops submissions the whole load
  again, every half minute. The model did show that. Now only a probe clears home.
- **A probe says little about a load.** A drained validator answered one transaction quickly, got
  25,000 a second back, and was slow again two seconds later.

## Repeats

A timeout would fire everywhere at once when the cluster stalls. So a transaction is sent elsewhere
only when later ones have been saved, as in TCP's RACK, and during total silence one transaction at a
time scouts. In the model, a 20 s stall under 2,000 tx/s repeats at most five.

## Known weaknesses

- A link that collapses under a heavy client makes a second or two of its load late before anything
  can show it: about 25,000 transactions, or 0.4% of the run, at second 45 above.
- When the whole cluster is overloaded, every client tries every validator, and checks batches from
  all of them. That gains nothing, and costs the client as much as reading the log.
- With 64 remote gateways and four links falling from 200 to 20 Mbps at once, the five seconds after
  the fall were late, by up to 10 s, and 2% of the run was repeated. That was before remote clients
  stayed closer to home, and was not run again.
