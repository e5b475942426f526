# Moving load between validators

A gateway **stays at home within a window that home sets, moves only what it has not sent, and repeats only what an
overtaken validator has stopped delivering.** The rule is one paragraph, at the top of
[routing/mod.rs](../../../crates/client/src/routing/mod.rs), and its constants are [in one file](../../../crates/client/src/routing/parameters.rs).

The comparison of slow validators, the sampling of links and the retry budget [were deleted later](../agreement/deleting-old-mechanisms.md).

## The problem

The rule of 0.1 measured each validator's delay, and shifted load to whoever seemed quickest. That worked for clients with
a free network. Behind real links, [the baseline](../../measurements/baseline-0.2.md) shows what it did: when six links fell, default
gateways saved 22,087 tx/s and pinned ones 57,767, and a third of the log was repeats. We saw three causes.

- **Delay does not say whose fault it is.** A slow cluster made every home look slow. The validators on thin links
  even looked the quickest, since their own batches are tiny.
- **Moving was not free.** What was late was sent again, so moving added to the overload that had caused it.
- **Refusals were the only back-pressure.** Each client had to guess a window from them, with a loop of its own.

## The design

Three questions are now kept apart, and each has the evidence that suits it.

| question | evidence | what a wrong answer costs |
| --- | --- | --- |
| How much may be sent here? | the validator's word: its send window | a refusal, or a wait |
| Where does the rest go? | the others' word: room to spare, and the rate of their links | time, but never a repeat |
| Is what was sent lost? | verified receipts alone: a much younger transaction is saved, and this validator has stopped delivering | a repeat, so it has a budget |

A liar can therefore only choose how to lose its load. With a small window, the load overflows. With a large one, it must
deliver or be overtaken. If it refuses, what it refused goes to a spare. If it boasts of its link, that is capped by what
a third of the others claim. If it hangs up, it still owes one transaction on its next stream.

That last point is also how a gateway returns. Nothing probes a lost validator, and no timer forgives it: it is used
again shortly after it has answered for what it owes.

## Options that we did not take

- *Let TCP push back,* by not reading the stream. What sits in a socket cannot be taken back, so it could move only as a repeat.
- *Let home say whether the cluster or its own link is slow.* A liar would always blame the cluster.
- *Let a spare's word show that the log is moving.* An idle validator does not know that the log has stalled, so one
  transaction would be copied from each to the next.
- *An equal part of the queue for each stream.* Thirty small clients would leave three gateways a tenth of it.

## Figures

Kernel links, 16 validators, one run each, on one machine of 32 cores whose processors were often saturated by other work.
The scenarios were shortened to 35 to 60 s unless stated, with 8 s to settle. So trust large differences only.

**With the links of 0.1 and batch receipts,** in a drop of `third-slow-shallow-16` that lasted 28 s:

| gateways | saved in the drop, tx/s | repeated |
| --- | ---: | ---: |
| pinned, with refusals as before | 41,241 | 0 |
| pinned, with windows | 41,900 | 0 |
| default, with the new rule | 41,349 | 0.17% |

So failover had stopped doing harm, and the rest was the links' fault. In that last run, clients were exempt from the budget for batch
receipts. With that budget, guests waited for compact receipts, and their spares were overtaken: `lost-home-16` repeated 6.8%, against
1.2% without it. Page receipts have ended that.

**With the links of 1aec2a4, as they were shortly before it, and page receipts.** The old figures are the baseline's, of whole runs.

| scenario | saved, tx/s | p99, s | repeated | at home | the old rule and links |
| --- | ---: | ---: | ---: | ---: | --- |
| `lost-home-16`, whole | 70,074 | 1.8 at the hubs, and 5.9 at most | 0.44% | all, after the return | 15.1 s, 30% repeated |
| `third-slow-shallow-16` | 59,103 | 4.6 | 0 | 93% | 18,902 tx/s, 33% |
| `third-slow-deep-16` | 59,228 | 3.7 | 0 | 99% | 35,985 tx/s, 18% |
| `lossy-16` | 49,950 | 1.2 | 0 | all | 3.3 s, 0.9% |
| `crowd-16` | 60,204 | 1.5 | 0 | all | 12,171 tx/s, 74% |
| `third-slow-16`, free clients | 58,612 | 2.4 | | 79% | |
| `swinging-16`, free clients | 99,695 | 2.3 | 0 | 96% | see below |
| `byzantine-16`, free clients, a little later | 20,387 | 3.1 | | 84% | |

**Overload.** 48 gateways at their members offer 60,000 tx/s, skewed, to links that cannot carry it.

| links | default: tx/s, repeated, at home | pinned: tx/s |
| --- | --- | ---: |
| 20 Mbps | 57,154, 0, 81% | 53,349 |
| 10 Mbps | 31,289, 0, 84% | 32,140 |

Where light lanes have room, moving gains. Where every downlink is full it costs a little, since a guest's bytes cross two more links.

**What it costs.** Free clients used to spread before they had to. On the links of 0.1, the first minute of `swinging-16` had a p99 of
2.0 s with the old rule, and 2.5 and 3.2 s with two versions of the new one. Most of that tail is one link that falls from 315 to 90 Mbps under the heaviest client.

## Wrong guesses

- **The limit of a lane does not tell a thin link.** Late votes shrink every lane's limit, so in the drop the 10 Mbps
  validators looked like all others, and were sent load. Default gateways saved 34,786 tx/s, and pinned ones 41,900. With the
  rate of the link instead they saved 41,349.
- **An overtaken home is not gone.** In an overloaded cluster validators overtake each other now and then. At first such a
  home got nothing, and its gateway competed for other lanes while its own stood idle.
- **A probe must not need room to spare,** or a validator that swallows submissions keeps its gateways whenever the cluster is busy.
- **Leaving a busy home early gained nothing.** Using a spare from half a window on gave `swinging-16` a p99 of 2,319 ms, against
  2,287. The shallow run above had that variant, which may be why so much of it left home.
- **A budget that any positive balance unlocks is none.** Each few bytes earned let a whole message go, and a story with
  validators that kept dying repeated 155,599 transactions where 108,000 were allowed.

## Known weaknesses

- A liar that delivers everything up to 2 s later than the others kept its load, [until later](../../bugs/gateway/home-that-dawdles.md). One that delivers a trickle holds about 3 s
  of load for 30 s, and can do so again after a minute's ban.
- A gateway that loses more than its budget waits 30 s for the rest. The budget covers 3 s of load only after about half a minute of it.
- A link that collapses under a heavy client makes the second or two of load that was accepted before late. Nothing moves that.
- A validator that has room does not know that the cluster as a whole has none, so about a sixth of an overload still leaves home.
- Load moves by room and not by speed, so a home that is slow but keeps up is not left for a quicker one, unless that is over twice as quick.
