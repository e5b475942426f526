# Slack

*This page describes commit babd862, which was never released.*

At 128 validators on the kernel's TCP, the median wait was twice as long when everybody downloaded the log as when nobody did. Ordering
is meant not to run at the pace of downloads, so something was wrong.

Unless it says otherwise, a figure here is **one run** of 26 to 48 s, at 150,000 transactions a second on links of 200 Mbps between four
continents, with one validator on each machine of 4 cores. Those machines were 75 to 87% busy when everybody read, and some lost a quarter of
their time to others. Equal runs differed by about 10% in the median, and by up to a factor of two in the tail.

## Where the time went

The link's estimate aimed at 95% of the capacity and probed by a tenth a second. So it kept meeting a queue, and all votes waited in
it. Ordering a batch takes many steps, and each step waits for the slowest of a quorum, so nearly every step met somebody's queue.

To see what slack is worth, we replaced the estimate with a fixed rate.

| rate, of 200 Mbps | median at n = 32, ms | at n = 128 |
| --- | ---: | ---: |
| no downloads | 703 | 687 to 719 |
| 100 | 699 | 667 |
| 160 or 165 | 811 | 875 |
| 175 | 759 | |
| 190 | 831 | |
| the old estimate | 1,191 | 1,775 |

The first five rows also have the changes to [batching and ordering](../agreement/sealing-a-batch.md). With those and the old estimate, n = 32 gave 1,055.
So most of the loss was the estimate's probing, and not downloads as such. The rest grows with the rate, and at 128 it comes with busy processors.
We did not separate those two.

## The choice

When a link has a queue, what it delivers is its capacity. The rate falls to 85% of that, and creeps up by 4% a second. So a queue is met every four
seconds or so, and little has piled up when the news of it arrives. That much was easy. What took five versions was what to believe.

| version | median at 128, ms | what was wrong |
| --- | ---: | --- |
| Subtract every late tick from the queue, as a stalled processor's | 1,087 to 1,239 | Busy machines are always a little late, so real queues were hidden. Now only a long stall counts. |
| Believe every queue | 927 to 955 | A ratchet: each burst cost 15%, and starved machines ended at a fifth of their link. |
| Grow whenever the rate is not used up | 1,431 | The rate drifted above the capacity, so there was no slack. |
| Believe a lower capacity when it has been seen twice | 967 to 1,055 | One collapse flickers, and was counted as two. Uplinks of 10 Mbps were held at 5, which held up chunks. |
| Count a second queue only if the rate had come up to the first. Grow quickly while chunks are held up. | see the results | |

A link that has never been full has no capacity to creep up on, so its rate grows at once. Before that, mirrors at 128 took 12 s to catch up with a log that had begun with them.

The last version still had a ratchet. Over three minutes at 128, one hub on a busy machine ended up reading 9 Mbps, because each brief
queue lowered the capacity that it remembered. A brief queue can now only raise that figure.

## How much slack

At n = 16, with kernel links of 100 Mbps and a log of 100 Mbps, one run of 40 s each. Other work ran on the machine, at a lower priority.

| the rate | median, ms | p99, ms | the worst reader's share of its link |
| --- | ---: | ---: | ---: |
| only one validator downloads | 623 | 939 | |
| fixed at 78 Mbps | 643 | 955 | 0.66 |
| falls to 80%, grows by 1.2% a second | 667 | 995 | 0.75 |
| falls to 80%, grows by 2% | 687 | 1,127 | 0.76 |
| **falls to 85%, grows by 4%** | 719 | 1,215 | 0.82 |

So on a steady link it pays to probe less. But the customer's links step by a third every five seconds, and then most queues come from falls
that no slack covers. On that trace, 80% and 1.5% gave a median of 1,167 ms against 1,151, and readers got 64 Mbps against 74. The setting stays.

## What else was tried

- **Waiting longer before a batch is offered to more thin voters,** since those offers looked like what kept collapsed links full. They fell from 1,171 to 386, and
  the fast members' p99 in a drop at n = 16 rose from 2.0 to 4.2 s. A lost packet costs more than a spare offer does.
  Leaving out the thin voters that already owe a late vote gave 4.5 s. Waiting 80 ms in place of 200 was worst of all: in both runs the thin links stayed
  overfull, and the wait grew until the load ended. **So the present wait lies between two cliffs,** and we have no rule yet that bounds what all owners together send to one thin link.
- **Proposing a batch only shortly before its certificate is expected,** so that a slow lane would not hold up the cut. At n = 16 on the trace it gave
  819 ms against 843, and 939 with no early tips. At 128 with the model's links it gave 995 against 963. Not worth its code.
- **CUBIC for votes and chunks.** BBR paces a 9 KB chunk at about 3 Mbps, since such a connection never shows it more. At n = 32 with no
  downloads, CUBIC gave 495 ms against 639. At 128 it gave 687 against 719, and a worse tail in a drop. It also takes every lost packet
  for congestion, so BBR stays.
- **A higher priority for the ordering thread:** 671 ms against 659. No gain.
- **One write for many chunks:** 627 against 635. No gain.
- **The disk in memory:** 531 against 559.

## What it costs

- Readers lose the slack, and a tenfold rise is followed more slowly: the model's test now allows 14 s, where it allowed 5.
- The controller has more constants than the one that it replaced, though the aim was fewer.

## With any seed

The model's tests at first passed with their usual seed only. `lying_readers…` failed with 11 seeds of 16, `the_losses_of_a_collapse…` with
17 of 80, and the test of a rise with 1 of 16. Traces showed three faults.

1. The two remembered capacities were what peers said had been delivered. Liars hid a third of that, and honest peers report nothing while they
   wait for a lost packet. Two low figures held a link of 10 Mbps at 6. The rate now remembers its own value when each queue began.
2. The floor under the rate, which is there for a longer route, was taken from a rush of late bytes. The rate then stuck at just what the
   link carried, behind a queue of 100 to 180 ms that never drained. Now there is no floor for 1.5 s after an overflow.
3. A full socket was let go when it was half drained, and its old losses counted as a new overflow. It now trickles until it has drained.

Counting what was sent in place of what was reported did not help, and nor did a cap on each report. Remembering only one queue failed 11
seeds of 80. With the three mends, the first and third tests pass with all of 100 seeds. The second fails with 1 of 400, seed 385, where downloads get 63% of the link
and it asks for 65%. The suite now runs eight seeds. After a fall the rate meets one queue more than it did, before it settles.
