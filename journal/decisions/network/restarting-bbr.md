# TCP held the chunks back

**The problem.** We joined the step traces of 128 machines on even links of 200 Mbps, and took the distance off each hop. These are ms, over 22 s of a good day. The clocks differ by up to 7 ms.

| hop | mean | p99 |
| --- | --- | --- |
| a payment waits for its batch, and the gateway's own work | 153 | |
| from the first offer to the last | 37 | 133 |
| **an offer, until its voter has checked it: within a region** | **12** | 60 |
| **the same over a round trip of 220 ms** | **29** | 92 |
| **the same over 328 ms** | **40** | **206** |
| the leader has the chunk, until its next proposal | 44 | 100 |
| a proposal or a certificate on its way | 2 to 8 | 19 to 80 |
| a voter in South America has the proposal, and waits for chunks | 21 | 214 |
| a lock vote or a commit vote, with its sync | 13 | 63 |
| the leader has a quorum, until it sends the certificate | 10 | 29 |
| a commit certificate, until the block | 6 | 124 |

A chunk was the later the longer its path, although it is a few packets. A cut waits for the latest of its chunks.

**The cause is BBR, twice.** A connection for chunks never fills its path. So BBR takes its average rate for the capacity, and sends at 2.9 times that. A chunk is thus spread over a third of the time to the next one,
however fast the link is. And every 10 s BBR allows only four packets in flight, for 200 ms and a round trip, unless the connection has been idle. It is never idle once batches come more often than the round trip.
In this trace that held only on the longest paths. It most likely explains why [a shorter interval](../../measurements/the-drop-at-128.md) had cost 176 ms of p99, and why [a proposal was late](../agreement/relays.md) every few seconds.

## The options

| option | verdict |
| --- | --- |
| CUBIC for votes and chunks | Not built. It [fails on lossy links](transport.md), and the kernel paces it too on a socket with a limit. |
| CUBIC until a connection meets loss, then BBR | Not built. After some days every connection would have BBR, so only benchmarks would gain. |
| Padding, so that BBR sees the capacity | Not built. It costs what thin links lack. |
| **Choosing Reno and at once BBR again, every 2 s** | Chosen. A new BBR starts at 2.9 windows a round trip, and the window was already 2.9 times the traffic. Its 10 s begin anew too. |

A socket with unsent bytes, or one that is repairing a loss, is left alone. So BBR still governs a connection that does fill its path.

## Measured

Single connections over a delay line of 220 ms, three for each figure, for 42 s. These are ms beyond the distance, of which about 5 are the delay line's own.

| message | loss | BBR: p50, p99 | restarted every 4 s | every second |
| --- | --- | --- | --- | --- |
| 6 KB every 256 ms | 0.02% | 30, 61 | 17, 36 | 17, 39 |
| 26 KB every 256 ms | 0.02% | 60, 290 | 24, 44 | 23, 238 |
| 9 KB every 85 ms | 0.02% | 18, 321 | 13, 60 | 13, 53 |
| 200 B every 40 ms | 0.02% | 5, 36 | 5, 23 | 5, 22 |
| 26 KB every 256 ms | 0.5% | 142, 805 | 23, 362 | 23, 461 |

| p50 and p99 of a payment, ms | `restart_bbr = false` | restarted |
| --- | --- | --- |
| 32 s of `good-day-32`, kernel links, a quiet machine | 493, 831; 501, 839 | 469, 651; 465, 631; 465, 639 |
| 40 s of `firms-128` on 131 machines, one run each | 635, 1,011 | 591, 919 |

**What is left.** This rests on how Linux starts BBR, which no interface promises. If that changes, only the gain is lost. We tried one kernel. The f + 1 acks take 30 to 57 ms beyond an owner's own block, and nearly all of that is distance.
