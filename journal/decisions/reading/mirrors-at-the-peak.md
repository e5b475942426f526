# Mirrors at the peak

**A mirror that had fallen a second behind downloaded in a way that kept it behind. It now goes on using notices, and asks for little more than it needs while its link is full. A payee's p99 at the peak fell from 9.4 and 14.3 s to 1.8 s.**

## The problem

In `main-job/peak-128` on 131 machines, two of three mirrors fell 4 to 7 s behind as the load doubled, and stayed there for two minutes. We [blamed their machines](mirrors-that-lagged.md#what-is-left), which take 550 to 950 Mbps. That was only half of it.

This is what a mirror received while it kept up, in Mbps. The log and the two totals are measured, and the rows between are computed for 250 batches a second with k = 43.

| | good day, before | after | peak, before | after |
| --- | ---: | ---: | ---: | ---: |
| the log | 365 | 365 | 730 | 730 |
| the paths of k chunks, 233 bytes each | 20 | 20 | 20 | 20 |
| spare chunks | 36 | 18 | 70 | 0 to 35 |
| notices | 9 | 9 | 9 | 9 |
| the envelopes of parts | 4 | 4 | 7 | 7 |
| the rest, mostly chunks asked for in place of slow ones | 7 | 7 | 11 | 21 with the spares |
| **all of retrieval** | **441** | **423** | **847** | **787** |
| **on the wire,** with TLS, TCP and blocks | **464** | **446** | **885** | **823** |

Batches that are never ordered are within the rest. So a tenth was to be had, but that does not explain why a mirror stayed behind while it took 1,200 Mbps in some seconds and 550 in others.
Its log grew by nothing for a second or two, and then by 150 to 250 MB, which is most of the download buffer. It was waiting for single slots. Three things worked together:

- When its own link queued, every source looked slow, and it asked for up to half as many chunks again.
- A second after a batch was ordered, it forgot who had given notice and what it had asked for. It asked again, and blindly. Each validator that had been left out of the batch then cost another pass through a queue of 0.8 s, and nobody stood in for a slow one.
- That takes about 4 to 5 s for the worst slots. At 3 s it stopped asking for notices, so it could hardly return.

## How it was measured

The simulator's links have no limits for downloads. So `policy/retrieval/model.rs` puts the real policy of three mirrors among 128 modelled validators, with the scenario's links and regions, losses and pauses. A run takes a few seconds.
Before any tuning it gave the old policy 1.204 and 1.153 bytes for each of the log, where the real runs had 1.21 and 1.16. It also stayed behind as they did. Its delays leave out judging and the disk.

Each cell has the bytes received for each of the log, and the p99 in ms from a block until the slowest mirror has its slots. All are of one seed.

| day | before | after |
| --- | --- | --- |
| a third of the links drop | 1.201, 20 | 1.152, 20 |
| the peak, on 2 Gbps | 1.153, 20 | 1.105, 40 |
| the peak, on 800 Mbps | 1.254, 6,975 | 1.091, 425 |
| the peak, on 700 Mbps, which is less than the log | 1.212, 9,430 | 1.078, 5,990 |
| 42 validators answer 0.7 s late | 1.210, 395 | 1.158, 390 |
| 42 validators give notices and never answer | 1.203, 40 | 1.154, 105 |

The old policy ran before the model told it a budget for its downlink.

## What each change gave

Each row takes one change out of a nearly final build. On 700 Mbps the lag grows for as long as the run lasts, and its p99 moves by a second with any small change.

| without | 800 Mbps | 700 Mbps | also |
| --- | --- | --- | --- |
| nothing | 1.103, 210 | 1.077, 5,100 | a heavy lane's validator gives under 1 Mbps |
| patience of 3 times the shared queue (1.25 times instead) | 1.102, 405 | 1.158, 7,395 | |
| dropping the spares on a full link | 1.104, 230 | 1.111, 5,405 | |
| cancelling what slow sources need not send | 1.104, 320 | 1.078, 4,910 | |
| a handicap for heavy lanes | 1.103, 290 | 1.080, 6,280 | such a validator gives 20 to 26 Mbps |
| counting the shared queue against idle sources too | 1.104, 240 | 1.077, 6,035 | it gives 20 Mbps on the thinner link |
| notices until 8 s behind (3 s instead) | 1.103, 210 | 1.077, 5,480 | |
| rounds of 80 ms on a busy link (40 ms instead) | 1.104, 140 | 1.081, 5,945 | 2,036 requests a second on 800 Mbps, against 1,027 |

Keeping ordered batches with their known holders, with notices until 8 s and none of the other changes, gave 1.226 and 4,030 ms on 800 Mbps. So no one change is the cure.

In that build a link counted as full when half of all validators showed a queue. A mirror often asks fewer than half, so it kept its spares on 800 Mbps. It now takes a third, which saves 1% of the bytes there, and costs 200 ms at p99.

| spare chunks | good day | drop | peak on 2 Gbps |
| --- | --- | --- | --- |
| 4, as before | 1.202, 0 | 1.201, 20 | 1.152, 20 |
| **2** | 1.154, 0 | 1.152, 20 | 1.105, 40 |
| 0 | 1.110, 215 | 1.110, 290 | 1.061, 260 |

Reading the code also showed that notices which came after their block had the batch fetched a second time. That is mended and tested, but its gain was not measured.

## On real links

`mirrors/short-link-16` has the same fault on kernel links. The machine was shared, and 84 to 97% busy.

| | the payee's p99, ms | saving's p99, ms | bytes for each of the log |
| --- | --- | --- | --- |
| before | 6,719 and 5,087 | 1,743 and 1,671 | 1.12 to 1.27 |
| after | 1,455, 2,335 and 1,703 | 1,023, 1,831 and 1,319 | 1.02 to 1.05 |

In a third run before, the machine was saturated and saving itself took 51 s. The two builds also differed in other work of the same day.
`drop-32` ran once with each, and failed with both on that machine: the payee was 512 ms behind saving's 6.7 s before, and 704 ms behind 5.9 s after. In `good-day-32` it was 192 ms behind saving's 991 ms after, and the run before was saturated.

On 131 machines, the builds after also have [the changes to lanes](../../measurements/peaks-at-128.md), which made saving faster. Each figure is one run.

| p99, ms | saving, before | after | the payee, before | after |
| --- | --- | --- | --- | --- |
| `firms-128` | 983 | 791 | 1,503 | 1,159 |
| `drop-128` | 1,503 | 1,383 | 2,191 | 2,127 |
| `peak-128` | 3,903 and 1,991 | 1,063 | 9,407 and 14,271 | 1,759 |

## What was not kept

| option | in the model | why not |
| --- | --- | --- |
| Ask another only once the spares no longer cover the slow ones | With four spares, 2% fewer bytes, but the drop's p99 rose from 20 to 225 ms | Fewer spares save more, and cost less. |
| Rank the sources anew after each batch, by what they owe | No gain | Their measured delays spread a backlog as well. |
| Keep 55% as much asked for | 1.064 and 3,680 ms on 700 Mbps | Real pacing has delays that the model lacks. A window that is too short would make a sufficient link insufficient. |
| Notices every 80 ms for a busy mirror | Up to 1,600 fewer messages a second, and 40 to 85 ms more at the median | We could not measure what the packets are worth. |
| Chunks without paths, checked by coding the batch again | Not built. It would save 2.7% at the peak. | One liar among k would spoil each batch, and could not be named until the batch had come again. |

## What is left

- In the passing run of the peak, one mirror's machine took 805 Mbps, and it was 4 s behind at the median and 6 s at worst. Two of three signers hide that. The floor with paths is 1.05 bytes for each of the log, and all three had 1.07 to 1.08.
- A mirror that is over 8 s behind still asks blindly, unless another mirror has the batches whole.
- At 700,000 payments a second, where a mirror's machine takes half the log, mirrors received 1.21 to 1.29 times what they appended between the 10th and 35th second. We think that is chunks which were fetched ahead and expired before their turn, once, and buffers that filled. It is not shown.
