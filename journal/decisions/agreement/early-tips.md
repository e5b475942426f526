# Early tips

**The problem.** At 9095a12 a payment in `real-tidewater-128` took 1,463 ms at the median, and the aim is 1,000. On
average, agreement had 853 ms of that. It waited for things that safety does not need.

**Conditions.** *The model* is the simulator with 128 validators in the lab's four regions, at 150,000 transactions a second,
with a charge for bytes, signatures and syncs added for these runs. *Machines* are 28 of them with links in user space, which
delivered late at times. All figures are single runs, and times are means in ms.

| agreement, from certificate to block | model, 10 ms of jitter | model, 40 ms | machines |
| --- | ---: | ---: | ---: |
| 9095a12 | 649 | | 853 |
| efd6bc1: instances open without acks, and come every ⅝ of a round trip | 554 | 728 | |
| b841d94: early tips | 312 | 440 | 650 |

On machines the median was then 1,255 ms and the p99 1,999. **That misses the aim.** Under a steady leader, lock votes took
about 300 ms and commit votes 200, where idle links take 130 for each. The lead also wandered through eight validators in the first
23 s, which 29cbfc0 is meant to stop. Control traffic in the model fell from 1.87 to 1.44 Mbps with efd6bc1, mostly in acks.

## Why it is safe, and what it risks

A voter has always vouched for a batch by its own chunk (L5), and has never trusted the proposer to have a certificate. So
[V5](../../../docs/internals/protocol.md#leader-views) changes only what an honest leader dares. The risk is to speed: one batch whose chunks
never come spoils the whole cut, and the leader must withdraw, which costs a view.

## Wrong guesses

- *A lane that was prompt last time will be again.* With a third of the links thin, on machines, leaders withdrew at five moments
  in 30 s, and four of them came long after the collapse. Each stopped the order for 0.9 to 3 s. `false-reports-16` on a
  saturated machine went from such withdrawals into complaints and on to asynchronous views, and had a p99 of 16 s. A lane that is suddenly late now pauses
  all early tips, whether or not it was proposed. The next runs had 2.4 to 4.0 s, against 3.1 at the commit before early tips.
- *Promptness can follow the view timer.* The timer grows on a bad network, and let in lanes that took 0.9 s. It is capped at 0.5 s.
- *Only the leader that withdrew need remember it.* It often loses the lead by that, and its successor is as easy to spoil.
- *Stop for longer after every view change.* Latency was then not back to normal 10 s after a fault. Only withdrawals count
  now, so after several of those it can still take up to 640 s.
- *Name the best-placed leader.* Liars can tilt who seems best, so a newcomer is the next one within half the margin.

## Not done

- *Acks that ride on commit votes.* An ack signs a block, which depends on the instances before it, and says that it is durable.
  A commit vote comes before either is so. Acks take 76 ms in all.
- *Fewer syncs.* A leader could send one of its two certificates without waiting for its own disk. That is one sync of six on the
  way, and saves no write, since commits are grouped.

**`crowd-128` seems to have got worse.** On one slow machine of 32 cores, saturated throughout, 30 s of it with disks in memory ended with 5,000 transactions
in flight just before efd6bc1, and with 14,500 at 29cbfc0. A full run of 29cbfc0 on another such machine fell far behind. Blocks are not too frequent: with the old interval of 256 ms it ended
with 27,700. These are single runs, other work lies between the two commits, and we have not found the cause.
