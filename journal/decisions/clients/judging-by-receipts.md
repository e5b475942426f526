# Judging validators by their receipts

*This page describes commit babd862, which was never released.*

A gateway **judges a validator only by the receipts that it gets, and when.** What a validator says of itself can lose it load, and
cannot win it trust or time. This replaces the loss detection, the budget and the choice of spares in [failover](failover.md). The rule is at the
top of [routing/mod.rs](../../../crates/client/src/routing/mod.rs), and its constants are [in one file](../../../crates/client/src/routing/parameters.rs).

## The problem

An independent review gave five of 16 validators two new lies, and put the gateways at home with them.

- **`lure`** claims endless room, says that it has accepted everything, and keeps nothing. The p99 was 31 s, where five dead homes cost 3.8 s.
  Gateways compared the links that validators claimed, so the liars' boasts made honest spares look thin. And the budget for
  repeats, which had had only seconds to fill, ran out, after which a transaction waited for 30 s.
- **`dawdle`** holds everything for 1.7 s. It kept 96% of the load, at a p99 of 7.4 s, since only a difference of 2 s counted.

Honest failures were slow too. When a region hung, its own gateways had a p99 of 8.4 s, and the others 4.2 s.

## What changed

| before | now | why |
| --- | --- | --- |
| A gateway compared the links that a few validators claimed. | The claim is gone. A validator whose link is under half of the median offers no room to spare. | It hears all n, so liars cannot move the median beyond honest figures. A gateway heard four. |
| The spare with the most room got the load. | The spare with the quickest receipt does. One that has given none gets 128 KB, of the newest. | Room is a claim. A transaction that was lost once is not risked on a stranger. |
| Overtaken meant 2 s behind. One probe went out after 2 s. | It means 1 s behind, and twice as slow. Three probes go out after 1.5 s. | One probe meets a liar one time in three. |
| After a ban, home got everything back. | It must first save one transaction in good time. | A dawdler would be tried with the whole load after 1, 2, 4, 8 and 16 s. |
| Each receipt bought more time, up to 30 s. | A validator is given up at six times what makes it overtaken: 7 s on a good day. | One receipt a second was enough to hold all the rest. |
| The budget had to be earned first, and without it the wait was 30 s. | The first rescue is free, and is paid for afterwards. Until then the wait is those 7 s. | What is in flight is 3 s of load, whatever the load is, and takes 30 s to earn. |
| A lost validator kept its stream. | The gateway hangs up. | That drops what is still in the socket, so a copy does not share a thin link with its original. |
| Each spare had its own limit on unaccepted bytes. | All share one. | They are all behind the same link. |

Reconnects no longer back off. The module has 876 lines where it had 926, and 10
constants where it had 13, of which two were pairs. One of the 13 has moved to the validator.

## What a liar can still do

*d* is the time in which the quickest validator that the gateway has tried saves a transaction, and *m* is the larger of *d* and 1 s.

| what it controls | what that steers | the worst that it gets |
| --- | --- | --- |
| a large window | how much it is sent at once | Nothing by itself: it must deliver that, or be given up. |
| a small window | the rest goes to spares | A quarter of a second. While nobody has room to spare, a lying home could hold its gateway to a trickle, which has [since been bounded](../../reviews/gateways-under-faults.md). |
| room to spare | whether it is tried before busy validators | 128 KB of the newest transactions, until it has given a receipt. |
| acceptances | how fast the flow to spares grows | It can stop that flow by accepting nothing, until it is given up. |
| refusals | the transactions go elsewhere | The time for which it held them. A spare is banned for it. |
| silence, and hanging up | it is given up sooner | It still owes what it did. |
| late receipts | whether it is overtaken | It keeps the load at up to *d* + *m*, or 1.5 s. With a client that seldom sends, up to 3 s. |
| no receipts | when it is given up | About 1.5 s + *d*, then 1 s or as long as its last receipt took, and one copy of what it held. |
| a trickle of receipts | the same | *d* + 6*m*, and one copy of what it held. It is then banned for a minute. |
| quick receipts | it is the first spare, and can overtake an honest home | The load, for as long as it really is twice as quick. Then one of the rows above. |
| false receipts | nothing | A ban of a minute. |

Bans double, so each liar can do its worst about once a minute. A transaction that goes from one liar to another pays for each.

## Figures

**In the tests' model,** where saving takes 0.8 s, with the old router and the new:

| story | old | new |
| --- | --- | --- |
| home dies under 50,000 tx/s: the longest wait | 6.8 s | 3.5 s |
| five homes and spares drop or swallow everything: the longest wait | up to 32 s | under 5 s |
| a member's link falls to a quarter of its load: the most that is queued on it | 22 s | 2.6 s |
| five liars change their ways at random for 2 minutes: the longest wait | 30 s, at the fourth seed | 5.4 s at the median of 200 seeds, and 14.7 s at worst |

In that last story, up to 5.6% of the load was repeated.

**On real processes,** with kernel links and debug builds, one run each. Other work was using the same 32 cores, and the load average is
given beside each pair, so trust large differences only. The new figures are from before the longer pauses and patience of *Wrong guesses*.
After those, at a load of 320, `lure-16` and `dawdle-16` passed again, with 4.7 and 1.9 s.

| scenario | figure | old | new | load: old, new |
| --- | --- | ---: | ---: | --- |
| `lure-16` | p99 from the lie on | 30.6 s | 4.4 s | 26, 35 to 51 |
| `dawdle-16` | p99 from 6 s after the lie on | 7.5 s | 1.3 s | 30, 100 |
| | saved at home in that time | 95% | 0.003% | |
| `lost-home-16`, with a quarter of its load and links | the longest wait at the lost homes | 6.5 s | 3.8 s | 50, 50 to 117 |
| | repeated | 0.34% | 0.34% | |
| `third-slow-shallow-16` | p99, and the longest wait | no run with enough processor | 2.6 s, 3.7 s | 35 |

No run of `crowd-16` or of the whole `lost-home-16` got enough processor time to pass, with either router. **On starved processors the new
router did worse.** Side by side at a load average of 400, with half of `crowd-16`, it saved 4,505 tx/s and repeated 2.4%, and the old one
saved 6,333 and repeated 0.2%. With the longer patience below, both repeated 0.4%, but the new one still saved 4,350 tx/s to the old one's 6,611.
We do not know why: the two builds differed in more than their routers.

## Wrong guesses

- **Deleting the claim about links is not enough.** We hoped that receipts would show which spares are thin. In the model they did, but only
  after each gateway had tried each, and 9% of an overload went to them. [Last time](failover.md#wrong-guesses) that cost a sixth of the throughput, since a
  quorum needs the votes of some thin links. So the comparison moved to where it is safe.
- **The budget cannot go.** With bans alone, validators that kept dying caused 160,000 repeats where 108,000 are allowed.
- **A ban must not be absolute.** A spare that refuses is banned, or two liars could pass a transaction to and fro for ever. In an
  overloaded cluster honest spares refuse too, and a gateway with no home saved 2,851 transactions while the others saved 58,000 each. What is
  overdue now goes to a banned validator that still gives receipts, if there is no other.
- **A spare's word does not say whether copies would help.** Giving up on a slow home whenever somebody claimed room cost an overloaded cluster
  over 2% of its throughput. The gateway's own queue says it better: if others do not take what is new, they have no use for copies.
- **More spares do not help a full link.** The search went on, 55 streams shared one link, and each looked lost beside a probe that had a socket to itself.
  Stopping the search while the link is full took the repeats of a gateway outside from 1,234 to 212.
- **A second of silence does not always mean much.** On saturated processors a run of `crowd-16` repeated 4.6% of its load. We guess that
  pauses were taken for deaths. A validator may now pause for as long as its latest receipt took, which changes nothing on a good day.
- **Nor does a fixed 5 s,** which was our first limit for a validator that still delivers. Where everything takes 10 s, honest ones differ by more.
- **A barrier would be a free probe,** since it needs no transaction. But a liar can tell it from a payment, and would pass it. We did not build that.

## What it costs

- An honest home that suddenly takes over 3.3 s, and gives no receipt meanwhile, cannot be told from `lure`. What it holds is repeated, once. The old router
  waited until 5.8 s.
- A home that has been given up costs one repeated probe after each ban.
- A home that is honest but twice as slow as others loses its load, which then crosses the member's link as it is, and not as chunks.

The Python client does not compare validators. It had the trickle's fault, though: any receipt bought another 20 s. Now none does.
