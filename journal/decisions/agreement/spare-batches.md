# More batches for busy lanes

**The problem.** At 128 validators each lane had a quota of five batches a second, and so advised its gateway one every 256 ms. A payment waited 128 ms for its batch on average, and a guest at a carrier
twice that. The busiest lane's batch then took its uplink another 130 ms. Only 40 lanes were busy, so the cluster made 156 batches a second of the 640 that it allowed.

## The options

| option | verdict |
| --- | --- |
| Ten a second for every lane | It gained [85 ms](../../measurements/the-drop-at-128.md). But 42 liars then have 420 batches a second, whose certificates outgrow the budget of answers. With a budget to match they may send over 120 Mbps (M5). |
| One bucket at each voter, for all batches beyond the quotas | Not built. A liar can empty it unseen. An honest owner would learn that only from late votes, with six batches queued at five a second. |
| Founders give the busy lanes more | They still can. But a carrier does not know in advance that it will have guests. |
| **128 spare batches a second, divided by the bytes in recent blocks** (L7) | Chosen. Owner and voters work out the same rate from the same blocks, with no new message. |

Liars can take the spare batches by sending most of the bytes. Honest lanes then fall back to their own quotas, and see that in time. Together, 42 liars get 338 batches a second in place of 210.
A bucket keeps its size when its rate changes, or liars could gain by passing a high rate around.

That cost 12 KB/s more in each peer's budget of answers, and 1 KB/s for each spare batch that it may have to vote on. We took 14 KB/s back from the budget for agreement, whose floor had been set for 49 validators.
A lane gets one spare batch for each 0.5 MB/s of its quota of bytes. So a lane that is held to 1 MB/s gains only two.

## Sharing the cluster's batches

If a lane with load λ makes r batches a second, its payments wait λ / 2r in sum. For a given total of r, that is least when r goes by √λ. By arithmetic, for `firms-128` at 280 a second, it takes the mean wait
from 71 ms to 63. It also shortens the largest batches. Light lanes set the p99, so each gets at least three quarters of an even share.
This replaced the rule that tiny batches wait twice as long, for which we never had a case.

## Measured

These are single runs of the first 40 s of `firms-128`, on one cluster of 131 machines. All [restart BBR](../network/restarting-bbr.md).

| | batches a second | p50, ms | p99, ms | a voter's share of a core |
| --- | --- | --- | --- | --- |
| aiming at 200 | 202 | 623 | 1,007 | 43% |
| **aiming at 280**, with tracing on | 248 | 591 | 919 | 48% |
| that, and a block every 64 ms in place of about 80 | 244 | 599 | 955 | 47% |

The quotas keep it under 280. Intervals ran from 87 ms in the busiest lane to about 200 in the lightest. Before both changes, another cluster had 795 and 1,223 ms over 180 s.
We did not measure the square roots apart from the spare batches.

**Wrong guess.** More frequent blocks should have gained 8 ms, and gained nothing that one run can show. An instance takes 270 ms, so four at a time leave little room.

With all 128 lanes in use, the simulator has 464 and 848 ms (`cargo run --example waits -- --nodes 128 --lanes 128`, one seed). Its light lanes are idle between payments, so that is kinder than `payments-128`.
