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
So a certificate is forwarded after T / 3 if a proposal leaves it out, or if it is the oldest, and only then does its time begin again (V3). In a stall each validator forwards one lane.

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

## A liar that outruns its complaint

An independent review found that some stories ran only without relays. With relays, and with liars as the relays, one of them failed. The liar had locked cuts that named it beyond the complaint's reach,
and then led two of every four instances for good. A leader whose time has just run out is now complained of again when it is named again.

At first that held for every leader whose view had failed. But the second complaint also passes over honest leaders, who then counted as failed in their turn. In one run 31 of their blocks took a later view.
So a validator now goes only by its own timer, which stands still while leaders are passed over.

## Dropped on paper

- *Only a few validators forward each certificate.* With f liars, one honest complaint deposes a leader. So whoever complains must itself have forwarded.
- *Tell the leader which certificates wait, and let it ask for those that it lacks.* That takes two new messages, and hundreds a second on a good day. Proposals say the same for nothing.
