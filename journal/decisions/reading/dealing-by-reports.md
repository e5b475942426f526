# Dealing by what shards report

**A coordinator guessed each shard's rate from its finished batches, and so kept seconds of work queued at some links while others were idle. Shards now report their pace and their progress, and spread each round over more validators. In `iso-128`, the second mirror's p99 behind the block fell from 1.6 and 3.7 s to 0.4 s.**

## The problem

In `iso-128` on 203 machines, the median mirror had a block's contents 0.9 s after the block, and the slowest 1.4 s after. [A mirror that was behind](shards-at-2-kb.md) kept two thirds of what its links carried.

**The roofline.** A batch has k notices about 0.5 s before its block, and 64 validators are within 115 ms of every mirror but the Asian one. So most batches can be there before their blocks. Headers leave 94% of a link.

## How it was measured

The two earlier models each left out what mattered here. That of the dealer has no validators, and that of retrieval has no shards, no credit and no TCP. The lab could not help, since the machine was saturated: a quarter of `iso-128` saved under half of its load.

[A third model](dealing-by-reports.rs) joins the real dealer, the real policy of 24 shards, and the real pacing of those and of 128 validators. It has the scenario's links and distances, queues of 50 ms, single packets and a sketch of BBR. Validators know their uplinks, send their lanes in bursts, and stand still for up to 0.5 s every ten seconds. Each upload counts three times, for the other two mirrors.
Before any tuning, the old code kept 60 to 62% of its links with a backlog, and lost 4 to 7% of its packets. The real runs had 68% and 1.4 to 4.6%. Its mirrors are about a second further behind than the real ones.

## What was wrong

**Thin shards used 90% of their links, and fat ones 55 to 65%.** The mean had hidden that.

**The dealer's rate was noise.** It counted a batch only once its last chunk had come, so one shard on a steady link showed 47 to 204 Mbps within seconds. Each shard was given 2.5 s of that rate, which was needed because a batch with one chunk missing counted in full. The log is retrieved in order, so it waited for whichever shard had been overrated most.
A shard now reports the pace by which it plans its own requests, and the bytes that have come of its unfinished batches. It is dealt more while the rest takes under 0.8 s, and a backlog waits at the coordinator. That deleted the coordinator's estimate, its encouragement of idle shards and its rate for restarted ones.

**A round asked the same 43 validators for all its batches.** Their queues showed only a round trip later, and then the next round went to 43 others. Each batch now goes to those that would send its chunk first, after all that they owe.

Each cell has the median and the p99 in seconds from a block until its slots are retrieved, over 16 s.

| | Europe, 4.0 Gbps, two seeds | Asia, 5.2 Gbps | kept of the links, with a backlog |
| --- | --- | --- | --- |
| before | 2.28, 3.04; 2.53, 4.48 | 2.68, 5.73 | 73% |
| the reports alone | 0.62, 1.18; 0.62, 1.02 | 0.77, 2.11 | 66% |
| the rounds alone | 1.35, 2.52; 1.43, 2.79 | 1.48, 2.74 | 78% |
| **both** | **0.41, 0.70; 0.40, 0.65** | **0.66, 1.73** | **80%** |

The backlog is that of 9 s at a quarter of the links, and all three mirrors work it off at once. That takes most of what the validators' uplinks have left. On links of 0.6 times the size, the old and the new code both keep 84%.

The same model with the sizes of `shards-32`, in which one shard of four falls from 60 to 6 Mbps, had a p99 of 2.36, 1.54 and 1.90 s before, and 0.96, 0.86 and 0.79 s after.

## At full size

These are `iso-128` cut to 50 s on 203 machines, one run each. The last build also has other work on lanes and gateways, which made saving faster.

| median and p99, ms | before | before, on busier machines | after |
| --- | --- | --- | --- |
| processors lost to other tenants, at the median | 3.6% | 10.9% | 3.1% |
| from a block until the second mirror has its slots | 882, 1,617 | 1,507, 3,720 | **147, 427** |
| until the third has | 1,397, 2,638 | 2,289, 7,089 | **273, 617** |
| saving's p99 | 3,087 | 2,543 | 1,519 |
| the payee's p99 | 4,959 | 11,263 | **2,095** |

No mirror fell far behind in the last run, so the share of its links that it would then keep is known only from the model.

Mirrors without shards gained nothing from the new rounds. In `drop-128` the second mirror had 62 and 351 ms, against 50 and 299 before. The third lost 32 to 39% of its processors to other tenants. It had 250 and 947 ms there, and in `giant-128` it fell 15 s behind by the end.

## What it costs

- A shard sends about 490 requests a second, where it sent 270, since it asks more validators for fewer chunks each.
- The report takes wire version 8. A coordinator gives a shard that sends none 10 MB at a time. If no shard does, a mirror of `iso-128` falls behind by 0.25 s a second, so shards are upgraded first.
- A liar can steer nothing new. The reports come from the mirror's own shards, and a validator's rate is what it has really sent.

## Wrong guesses, and what was not kept

| option | in the model | verdict |
| --- | --- | --- |
| The estimate of the downlink is to blame. | Given the true link, the old code was as late as before. With the new code and a backlog, it keeps 88% in place of 84%. | That is what a better estimate could still gain. Growing more slowly gained one point. |
| Rank by the time to finish alone. | The p99 is the same, but with f validators that answer 0.7 s late, the median of a mirror without shards rose from 0 to 220 ms. | A queue that others do not share still counts three times. |
| Always deal to the quickest shard. | A light log went to one shard alone, whose pace then stayed the highest. A test of real processes found it. | Shards within 50 ms of each other take turns. |
| Keep the rule for spare chunks. | Spread requests show fewer queues, so a full link kept its spares, and one with room lacked them for 20 s after a backlog. | They go once a quarter of the sources show a queue on a link that is 70% used, and return within 2 s below that. |
| Let a shard lack 1.1 s, and ask further ahead. | It keeps 74 to 77% in place of 79%. | Not kept. |
| [Restart BBR](../network/restarting-bbr.md) on connections for downloads too. | The median falls from 0.45 to 0.26 s, and the p99 and the backlog stay. Real sockets did show estimates of 2 to 4 Mbps, below their limits. | Not built, since only a sketch of BBR speaks for it. It is the next thing to try. |
| Let sockets send three times as fast. | The median falls from 0.45 to 0.37 s. | Not built. It is the validators' protection against a queue on their uplinks. |

## The processor time of a mirror without shards

In `drop-128` and `giant-128` such a mirror's retrieval thread took 38 to 43% of a core, its mesh 39 to 44%, and judging and writing 45 to 67%. Only the last can use more than one core. With the new rounds the retrieval thread took 45 to 49%.
Every poll worked out the deadline of each open request, twice. Driven alone with 128 sources, 2,300 answers and 4,000 polls a second, the policy took 20% of a core. It now looks only at sources whose oldest request could be late, and takes 4% for the same decisions. The rate of polls is our assumption, and this came after the run at full size.

## A restarted shard's first pace

A restarted shard reports 4 MB a second before its connections are up, where the old dealer assumed 0.5. We suspected that of the miss in `shards-32`.
So [the dealer's own model was given](dealing-by-reports-faults.patch) that scenario's load and links, with one shard dead from 20 to 40 s and another at a tenth from 45 to 60 s. The restarted one downloads nothing for a while. The cells have the ms from a block until its slots are retrieved in order, over three seeds.

| it connects after | longest around the restart, at 4 MB/s | at 0.5 MB/s | p99 of the run, at 4 MB/s | at 0.5 MB/s |
| --- | --- | --- | --- | --- |
| 0 s | 280 to 320 | 245 | 515 to 530 | 490 to 550 |
| 1 s | 765 to 785 | 745 to 805 | 585 to 600 | 550 to 590 |
| 3 s | 770 to 785 | 755 to 805 | 715 to 725 | 640 to 675 |

The low pace gains at most 75 ms of the p99, and nothing of the longest wait behind a shard that is slow to connect. It is still dealt some batches, and the log waits for the first of them. So it was not put back.
The death cost up to 680 ms, and the thin link 750 to 820. This model has no validators, TCP or payee, and its estimate follows a link in a second, so it does not clear the dealer.

## What is left

- A link that falls to a tenth still holds its batches up for 1.5 to 2 s. The shard's estimate takes 3 s to follow, and its batches are dealt again one by one.
- A mirror that is over 8 s behind gets no notices and asks blindly, and then kept 78%.
- **`shards-32` still misses its bound, against the model's forecast.** On a separate machine of 32 cores, the payee's p99 was 2,351, 2,175 and 2,127 ms, and saving's 1,183, 867 and 659, with 7, 5 and 1% of the processors stolen. The old code did not run beside it. [Its earlier runs](payees-that-keep-up.md) had 1,663 to 2,223, so this may be worse.
  That model has neither the dead and restarted shards, nor their repairs, nor the paused coordinator, nor the payee. [The first suspect](#a-restarted-shards-first-pace) explains little. Another is the payee's way round a dead shard. The payee's waits in each second would tell.
- In `liars-128` the payee still had a p99 of 4.1 s, where saving had 2.1 s and the second mirror 0.9 s. The rest is not traced.
