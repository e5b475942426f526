# A gateway moves sooner, and without a takeover

*This design is superseded. See [Choosing a carrier for each batch, and hedging a late one](choosing-and-hedging.md).*

[The earlier policy](gateway-pacing.md) made a firm wait 4.5 to 5.2 s when its link dropped, and up to 20 s when its validator's region was lost. The aims are 3.5 s and 3 s.
**The first was met in one quiet run and is not yet reliable, and the second only [on a quiet machine](#the-lost-region-traced).** We traced each stream of each gateway, with `TIDELOG_LOG=info,tidelog_gateway::driver=trace`.

## What the traces showed, and what was changed

The changes were not timed apart on a quiet machine. Each figure in this table is from one trace of a debug build on a busy one.

| seen | change |
| --- | --- |
| The lane advised 419 KB/s against a load of 770, 1.2 s after the drop. The gateway left it 3.9 s later. It waited until keys had piled up for 1.5 s, and then threw away a good probe because the pile had just dipped below that. | It probes once keys have waited 0.3 s beyond their interval and the advice is below their rate. What a probe must offer is fixed when it is opened. The move then came 0.85 s after the first low advice. |
| Each move took over, since a busy chain always has more than four batches under way. The link was idle for a save, 0.8 to 0.9 s, and for 2.2 s when the order stalled too. Going home cost a save as well. | Batches are sent again, which overlaps with a stall. Only a lost race leads to a takeover, since the order is then known to work. |
| After its takeover was proven, a gateway uploaded 510 KB of the old term's batches while it read the chain. | A batch of an ended term is not sent. |
| A silent carrier got 1.5 s. The next choice is its nearest neighbour, which hangs with its region, and then gets longer. | After 0.4 s four validators at different distances are asked. Three gateways reached another region 0.66 to 0.69 s after theirs hung. Somebody must answer, so an outage of the gateway's own link moves nothing. |
| Over 100 ms with 0.02% loss, CUBIC carried about 2 MB/s. The largest firm pays 3.5 MB/s, so its backlog grew while it was away. | Clients choose BBR, as the mesh does. |
| A late batch counted just as its race began, and the rival was first with the carrier's own proof. The gateway took over and left a healthy home. | A rival wins if the batch counts in another lane, or if it is first with the proof twice in a row. |
| In a stall a busy lane advises little and an idle one much, so gateways moved. One that stayed had recovered in 3 s, while the run's longest wait was 10 s. | Keys that pile up while the order is late are no sign of overload. |

Writing liars for real processes showed one more fault, by reading. A carrier could advise a high rate with tiny batches, or take less than it advised, and no other ever looked twice as good.
Its sizes must now bear out its rate, and after 20 s of piling up it is judged by what it took.

## On a quiet machine

These are release builds on 32 cores (AMD EPYC), with `--links kernel --data /dev/shm`. *Before* is 4698f168, and *after* is 93e50a0f. They took turns, but only once for each scenario.
*Smoothed* is a later trial, which believed low advice only when it came three times in a row, and counted keys as waiting only from the end of a stall. Every run is here, and a bold figure misses its bound. No promise broke.

| seconds | before | after | smoothed | bound |
| --- | --- | --- | --- | --- |
| `thin-link-16`, the firm that moves: longest wait | **5.09** | 2.71 | **4.70**, **3.51**, **3.61** | 3.5 |
| its p99 from 10 s after the drop | **2.67** | 1.42 | **2.37**, 1.32, **2.10** | 2 |
| `faults-16`: longest wait | | 4.80 | 5.49, 4.61 | 8 |
| p99 in the last 15 s | | 1.60 | 1.59, 1.62 | 2 |
| p99 of the whole run | | 2.75 | 3.34, 2.80 | |
| `lost-region-32`: longest wait | **20.4** | **5.42** | **4.56** | 3 |
| that of a firm which did not move | 3.2 | 4.1 | 3.0 | |
| longest stall | **2.55** | **2.87** | 1.40 | 2 |
| the payee's p99 | **19.2** | **5.18** | **3.95** | 3 |
| `drop-32`: longest wait | **3.60** | **4.22** | **3.93** | 3.5 |
| that of a firm on a fast link | 2.9 | 2.8 | 3.5 | |
| p99 | **2.43** | **2.38** | **2.43** | 2 |
| the payee's p99 | **5.12** | **4.61** | **5.31** | 3 |

[Three earlier runs](gateway-pacing.md#on-a-quiet-machine) of `faults-16` had a p99 of 3.7 to 4.4 s over the whole run, and up to 2.05 s at its end.

**Leaving sooner has a price in `drop-32`.** Its firms could stay at home, but just after a drop a lane's advice is far too low for a moment. Two of six left, and waited 4.0 and 4.2 s.
Smoothing was meant to keep them. One still left, and `thin-link-16` missed its bound three times, so we took it out again. The rule about the end of a stall stays.
That combination has run only as a debug build on a machine that was 85 to 99% busy. The longest waits of the firm that moves were 5.0, 3.1, 3.3 and 7.4 s there, and its p99 was 1.4 to 1.5 s.

## Wrong guesses

- `no_stale_reads` was untested in `faults-16`, and we feared a stall. The lab asked its only current read as the load ended, and gave it 5 s. In that scenario nobody keeps up, and catching up took 36 s.
  The lab now asks again afterwards, and all 16 answer.
- The design expected ten resent batches to take 4 s. That holds at the quota of 128 validators, but the oldest have counted already, and are only answered. We have not measured a move at that size.
- A question to a validator was given up after 2 s, then 4 s and so on, even when there was nobody else to ask. At 14 KB/s that began one download again and again.

## What is left

- **The order's stall is now the floor.** Firms that never move wait about 3 s, and once 4.1 s. By its parameters, a validator among 32 needs 0.8 to 1.3 s and two round trips to find a leader silent. No gateway can shorten that.
- A firm that moves to another region waits up to 2.7 s longer than those. Its new connection starts slowly, and it sends again what the dead lane had already dispersed.
  It also goes on signing small batches for a silent carrier. A warm second connection, or reading the chain while resending, might help. Neither was tried.

## Two promises of the design, measured

Both are single runs of a debug build on a busy machine.

- **A day in 50 GB.** A gateway with `--disk-mb 40` and four validators on loopback was full after 92 s of 3,750 payments a second. That is 116 bytes a payment at 80 batches a second, or 38 GB a day.
- **A standby pays within 3 s.** Among 16 validators in four regions, with saves of 0.56 s and a writer at 3,750 a second, a standby in Asia answered after 1.29, 1.40 and 1.35 s.
  A fourth key came just after the writer had taken the chain back, and got 503, as X8 says.

## The lost region, traced

`lost-region-32` still missed its 3 s. We traced shortened runs on kernel links and a quiet machine, six before the changes and six after. Each had one hang of the leader's region, and one or two crashes of the next best.

| seen | change |
| --- | --- |
| A gateway signed about eleven more small batches for its silent carrier. The next lane took one in 55 to 110 ms, so the last left up to 1.9 s after the move. | Nothing is signed while two uploads are under way and one is late. Two batches are now signed in vain. |
| After a crash, a gateway in Europe went to South America. When the nearest validator is resting after a failed call, the next in turn was taken. | It takes the nearest that is not resting. |
| Gateways of the region that had hung went to South America too. Their neighbours were struck off for ten minutes. | One that merely did not answer is asked again every 15 s. |
| A new carrier's last offers of a batch left 0.5 to 0.8 s after its first, and a whole block waited for them. An idle lane counted on dead voters until their pongs were 0.8 s late. | Peers that have missed a [roll call](../agreement/roll-calls.md) are asked last. This came after the runs below. |

| longest wait, s | before | after |
| --- | --- | --- |
| the hang | 2.6, 2.8, 2.8, 2.9, 3.0, 3.0 | 2.5, 2.5, 2.5, 2.6, 2.6, 2.7 |
| the first crash | 2.3, 2.9, 3.1, 3.3, 3.8, 5.4 | 1.9, 2.3, 2.3, 2.7, 2.8, 2.8 |

The changes were not timed apart. The later runs also had [less forwarding](../agreement/a-tighter-clock.md), a survey of 24 and other work on lanes, and their faults came at other seconds.
In the run with 5.4 s, all saving stopped for about 3 s. We have no trace of agreement for it, and it did not recur.

With all four changes, the whole scenario passed in one run of three. The longest waits were 2.64, 3.50 and 3.01 s, while other tenants took 0, 8 and 15% of the processors, and at worst 44%. **The margin is too small for that.**

A gateway still spends 0.3 to 0.6 s of a new connection's slow start on batches that have counted already. Asking for the chain first would cost a round trip or two, and was not tried.
