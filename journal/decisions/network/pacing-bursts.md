# Owners that overflowed their own uplinks

*A part of this design is superseded. See [Lanes at the speed of the link](lanes-at-the-speed-of-the-link.md).*

**The problem.** At 128 validators a batch from North America took about 375 ms to its block on even links, and about 420 on the swinging links of `firms-128`, although its own owner's link was fast.

**A wrong guess** was that owners leave thin voters out (D2), who then cannot vouch for early tips. The records say no: all but one or two voters got nearly every chunk.

Owners on 30 to 40 Mbps were sending up to 500 packets a second again, about a quarter of all, and their own links had dropped them. The seconds with many such losses were the slow ones for everybody (r = 0.54).
Such a lane uses half of its link. So the queue is gone after each batch, the mesh finds none (B2), and the estimate grows towards 200 Mbps. A batch's offers, which take the link 150 ms, then meet a queue that holds 50.
The last ones are lost, and a cut that has the batch waits for them. Loss counts only once half of all paths have it.

## The options

| option | verdict |
| --- | --- |
| Count loss on f + 1 paths | Not built. Liars could then make any link look full, and a third of the offers would still be lost. |
| Slow down at any loss | Not built. It finds the rate only by losing packets again and again, and cannot tell a lossy ocean from a full queue. |
| Always spread the offers over half the interval | Not built. It would cost the fast links about 55 ms. |
| **Read the queue from the votes** (D1) | Chosen. The offers of one batch are a train of packets, whose spreading gives the link's rate. |

The owner compares the votes' delays in the two halves of a burst, by their lower quartiles. In a trace on even links, that difference had a spread of about 7 ms, and was over 10 ms for under 1% of the batches.
So three bursts in a row must show over 8 ms. The rate only spreads a batch's offers, over 0.22 s at most, and limits the use of [spare batches](../agreement/spare-batches.md). It limits no size, so a wrong one costs no throughput.

## Measured

This is `good-day-32` with 31,000 payments a second on twelve even lanes, of which validators 1 to 6 have uplinks of 33 Mbps. `batch_interval_ms = 200` makes the bursts as long as at 128. The links are the kernel's, and there are two runs of each.

| | p50, ms | p99, ms | packets that the worst owner sent again, a second |
| --- | --- | --- | --- |
| `pace_bursts = false` | 655 and 667 | 1,095 and 1,119 | 81 and 113 |
| paced | 607 and 615 | 843 and 871 | 12 and 21 |

On the even links of `good-day-32` it costs nothing that we can see: 463 and 631 ms without it, against 465 to 469 and 631 to 651 in three runs with it.

**At 128 the first version did harm.** In one run each of `firms-128`, it had 583 and 1,271 ms, against 595 and 951 without it. A burst could take 220 ms in a lane that has a batch every 80, so such a lane kept a queue of batches.
A burst may now take at most 70% of the recent time between two batches. While batches queue, that time is the burst's own, so bursts quicken until the queue is gone.

**What is left.** The mesh does not learn this rate, so downloads by mirrors and the choice of a leader still go by the high estimate.
