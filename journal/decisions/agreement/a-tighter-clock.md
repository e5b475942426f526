# A tighter clock for leaders, and less forwarding

**The problem.** The first run of `liars-128` on 128 machines, cut to 80 s, had a p99 of 5.1 s against a bound of 3. Its trace showed that the first leader, a liar that hides decisions, kept the lead for 45 s.
Relays mostly made up for it. Then one honest validator caught it in another lie and stopped voting for it, so the relays lacked a quorum. Payments waited 2.5 to 2.9 s for eight seconds, and then 6 s.
Under the honest leader that followed they waited about 1.5 s.

The order was overdue when f + 1 lanes had waited for the timeout T, or one had for 2T. Only 40 lanes were busy, so the first never applied, and T was about 1.65 s.

**A second problem** showed in traces of `drop-128`. A late certificate was forwarded to the leaders unless f + 1 lanes were late, so that brake never applied either.
In one stall each of the four validators that we counted forwarded 140 to 200 certificates. They went to leaders whose links had just fallen to 10 Mbps, and they left over such links too.

## How tight may the clock be?

We replayed three traces of 128 machines against other deadlines. The table has the overdue time, in seconds, that 43 validators reach. They complain at T / 2, which is 0.6 to 0.8 s.
Other tenants took up to 46% of a machine in the run with liars.

| deadline, s | a good day | a drop, two runs | an honest leader, with 42 silent | the second in which 29 complain of the liar |
| --- | --- | --- | --- | --- |
| 0.8 | 0 | 0.98, 1.63 | 1.24 | 29 |
| 1.2 | 0 | 0.12, 0.64 | 0.49 | 30 |
| 1.4 | 0 | 0, 0.25 | 0.13 | 52 |
| **1.65, which is T with liars** | 0 | 0, 0 | 0 | 53 |
| 2.2 | 0 | 0, 0 | 0 | 59 |
| 3.3, as it ran | | | | 61 |

The long stall began in second 57. So one T is soon enough, and a T of 0.9 s, which a model had suggested, would depose honest leaders. T stays as it was.

## The choice

A certificate now has one T (V2). The second T was there because a lying owner may hide its certificate from the leader. But a leader's proposals show what it has.
So a certificate is forwarded after T / 3 if a proposal leaves it out, or if it is the oldest, and only then does its time begin again (V3).

That alone did not end the flood. In a drop on 128 machines, a proposal from the thin leader was half a second under way, and so seemed to leave everything out: 21,000 certificates were forwarded, against 29,000 in an earlier run with fewer batches.
Firms on fast links still waited 2.5 s. A leader that says it is thin is now sent nothing. That has not been measured.

We also tried to forward nothing while an earlier proposal is stuck. It left the simulator's waits as they were. But in the story of the next section the rotation then brought a liar, so we took it out.

These are p99s in seconds, with the longest wait in brackets. Each is one run of `cargo run --example waits -- FAULT --seconds 60`, with f busy lanes and f liars.

| fault, validators | 2T | 1⅓ T for all | T unless forwarded |
| --- | --- | --- | --- |
| `censors`, 16 | 3.28 (3.62) | 2.12 (2.30) | 2.10 (2.30) |
| 19 | 3.58 (4.04) | 2.31 (2.46) | 2.31 (2.46) |
| 22 | 2.50 (2.70) | 1.81 (2.08) | 1.81 (2.08) |
| `hidden-decisions --relays false`, 16 | 3.40 (3.80) | 3.14 (3.61) | 2.86 (3.26) |
| 19 | 3.87 (4.46) | 2.97 (3.53) | 2.75 (3.35) |
| 22 | 3.12 (3.48) | 3.56 (4.29) | 2.32 (2.98) |
| `false-reports`, 19 | 1.10 (1.76) | 1.32 (1.78) | 1.32 (1.78) |
| 22 | 1.13 (1.58) | 1.15 (1.58) | 1.15 (1.59) |

The last column includes the rule of the next section. In its 15 runs, of about 10,000 blocks, honest leaders lost six blocks to a later view, all in one run.
A liar can still keep the lead by staying just within its time, as the censors among 19 and 22 do.

**The price is paid on a very noisy network.** These runs have 19 validators, six busy lanes and `--stragglers`, which makes a share of all messages late by up to twenty times the jitter.

| late messages | p99 with 2T; blocks that honest leaders lost | with T |
| --- | --- | --- |
| 2% by up to 0.5 s | 1.34; 0 | 1.39; 0 |
| 2% by up to 0.8 s, two seeds | 2.16, 2.09; 0, 0 | 2.82, 3.31; 46, 28 |
| 0.5% by up to 0.4 s, and `false-reports` | 2.12; 4 | 1.69; 1 |
| 0.5% by up to 0.8 s, and `false-reports`, two seeds | 6.24, 5.19; 21, 28 | 5.99, 5.52; 56, 50 |

A cluster with over f busy lanes has always had the clock of the last column.

## On 128 machines, the clock alone was not enough

In two more runs the liar lost the lead within 20 s, and payments then waited 1.2 to 1.8 s. But its fall cost 6.4 s, and 5.1 s with `view_timeout_ms = 1250`. In the first, the leader of view 1 lied too.
That run also lost one honest leader, when one voter kept a bare quorum waiting for 2.3 s.

So it is better to replace such a liar while the relays still make up for it. A leader that sends 2W + 1 proposals and no commit certificate is now complained of (`watch_decisions`). That needs no clock.
In six simulated runs of `hidden-decisions` and `liars` with relays, the longest wait was then 1.0 to 2.2 s. With `hidden-decisions` it had been 0.9 s, since the relays never fail there.
This catches only the plain lie. A liar that sends a certificate now and then is bounded by the clock alone.

A complaint of view 1 used to reach 2W instances ahead, and so also passed over the honest leader of the next turn. In the first of those runs, seven instances paid a second view change for that.
It now reaches W ahead. At 128, two drops with both changes had a p99 of 1,487 and 1,679 ms, against 1,423 to 2,255 in three without, which shows no gain.

Before those two changes, one whole run of `liars-128` kept all its bounds, with a p99 of 2,479 ms and a longest wait of 3,233.

**What is left.** Two liars in a row still cost about 6 s at 128. And a validator with an idle lane learns only by leading that its link has collapsed, so the rotation's leader after a drop is thin one time in three.

## A liar that outruns its complaint

An independent review found that some stories ran only without relays. With relays, and with liars as the relays, one of them failed. The liar had locked cuts that named it beyond the complaint's reach,
and then led two of every four instances for good. A leader whose time has just run out is now complained of again when it is named again.

At first that held for every leader whose view had failed. But the second complaint also passes over honest leaders, who then counted as failed in their turn. In one run 31 of their blocks took a later view.
So a validator now goes only by its own timer, which stands still while leaders are passed over.
The second complaint reaches 2W instances, and each honest leader that it passes over may be followed by a liar. With a reach of W that story failed too, since a liar had the next turn. So it depends on the luck of the rotation.

## The scenarios for 16 validators

Each ran once on kernel links, before `watch_decisions`. We ran two or three side by side on 32 cores, which was a mistake: one takes about 13. So most of these runs were starved, and show little. A bold p99 is from a run that missed a bound.

| scenario | busy | p99 of saving, s | three runs of 190bdfcc, alone |
| --- | --- | --- | --- |
| `floods-16` | 57% | **3.57**, and 9.9 until readable | |
| `lure-16` | 75% | **8.10** | |
| `costly-16` | 86% | 1.26 | |
| `junk-16` | 83% | **1.86** | 0.89 to 0.91 |
| `third-slow-deep-16` | 90% | 2.91 | 2.66 to 2.96 |
| `third-slow-shallow-16` | 90% | 2.78 | 2.45 to 3.02 |
| `lost-home-16` | 91% | **5.54** | 2.10 to 3.65 |
| `crowd-16` | 93% | **4.10** | 1.67 to 1.93 |
| `false-reports-16` | 95% | **12.99** | 2.14 to 3.17 |
| `lossy-16` | 95% | **4.54** | 1.20 to 1.22 |
| `leaders-16` | 86% | **8.19** | 3.02 to 3.20 |
| `leaders-16` alone, with `watch_decisions` | 43% | 1.57 | |

## Dropped on paper

- *Only a few validators forward each certificate.* With f liars, one honest complaint deposes a leader. So whoever complains must itself have forwarded.
- *Tell the leader which certificates wait, and let it ask for those that it lacks.* That takes two new messages, and hundreds a second on a good day. Proposals say the same for nothing.
