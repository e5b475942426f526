# The drop at 128, traced

## The question for many machines

Written before the run. With mirrors and signed batches, what do 128 validators on real TCP do when 43 links fall to 10 Mbps, and where does the time go on a good day?

One machine cannot answer that. It holds about 32 validators, and babd862 had a p99 of 2.5 s there against 15.5 s at 128. We also need a payee's wait at 128, which nothing smaller shows.
The smallest cluster that answers it has a machine for each validator and mirror, since the lab caps whole machines.

The second question, also written beforehand: what do quicker moves, a higher quota of batches and another order of offers each gain at 128? All three depend on n, and none shows at 32.

The third, likewise: with those changes, roll calls, relays and mirrors that fetch early, where do the drop, the good day and the payee stand?

The fourth, likewise: do the mends for the stragglers and for lagging mirrors work at 128, and where do `liars-128`, `peak-128` and `million-128` stand, which have never run?

The fifth: what do spare batches, restarts of BBR and the block interval each gain on the good day? And how much can a mirror's machine receive at all?

The sixth: do the whole `drop-128` and `hand-over-128` keep their bounds, what do paced bursts and shared syncs gain, and does advice by use help `peak-128`?

Its second half needed another cluster: our script let the spare machines begin the last run early, which broke the rendezvous of all the others.

The last: where does the finished build stand in the whole scenarios? Its traces showed one more fault, and a short run asked whether the mend works.

Each question had a cluster of its own, of 131 machines, or 141 with a handover. **Every figure is one run, and figures from different clusters do not compare well.** Other tenants took 4 to 10% of the median machine, and up to 62% of the worst.
No promise broke in any run.

## What the first trace showed

| ms | p50 | p99 | longest | worst firm's p99 | payee's p99 |
| --- | --- | --- | --- | --- | --- |
| `firms-128` | 847 | 1,719 | | 7,263 | 3,423 |
| `drop-128` | 859 | 3,871 | 8,926 | 7,679 | 5,631 |

We had expected the cliff that the model predicts, in which hedged chunks flood the thin voters, and had planned credit from voters against it. **That cliff did not appear.** Chunks to a thin voter fell from 9.5 to about 2 Mbps
within three seconds, and firms on fast links were back near 1.1 s soon after. So we did not build credit. The waits were at the 13 firms behind thin links:

- **Seven left their own validator only after 7 s.** The other six left after 2. A gateway ignored low advice while its oldest batch was 2 s late, since a stall also lowers advice. Whoever missed the short window before that stayed.
- **The advice was too high.** It counted chunks only. At 128 an offer costs about 1 KB more, which is 390 of the link's 850 KB/s. So a lane that could carry half its load claimed nearly all.
- **Gateways moved to thin neighbours, and went home too soon.** An idle validator's estimate of its link grows by a tenth each second, since nothing tests it.
- **A guest at a busy carrier stayed at 2 to 2.5 s.** The advised interval equalled the lane's, so a queue of batches never drained.
- **Thin validators went on feeding mirrors** 3 to 8 Mbps, which halved the rate at which their firms caught up. [Mirrors now shun such sources](../decisions/reading/fetching-ahead-of-the-order.md).

## The good day, change by change

These are the first 45 s of `firms-128`, on the second cluster, in this order. Each row adds to the one before.

| ms | p50 | p99 | mean agreement | kept |
| --- | --- | --- | --- | --- |
| quicker moves, and 15% of slack in the advised interval | 915 | 1,391 | 490 | yes |
| all chunks farthest first, and the leader's last | 855 | 1,263 | 414 | yes |
| ten batches a second for each lane, in place of five | 771 | 1,135 | 387 | **no** |
| a batch every 120 ms, in place of 200 | 735 | 1,311 | 410 | no |

**The order of offers.** An owner in Asia sent the leader's chunk first, and South America's last, since its own quorum does not need those. The leader's quorum does, so a whole block waited for them.

**The quota is the largest gain that we left.** With ten for all lanes, the limits of rule M5 let 42 liars send 121 Mbps, and two budgets for catching up are too small. Three tests say so, and we did not loosen them.
Only 40 lanes are busy, so the way forward is a bound on the sum over all lanes. A shorter interval bought 36 ms of median for 176 of p99.

## The drop, run by run

| cluster | build | p99 | longest | worst thin firm's p99 | payee's p99 | longest wait at fast firms |
| --- | --- | --- | --- | --- | --- | --- |
| first | as traced above | 3,871 | 8,926 | 7,679 | 5,631 | about 2.5 s |
| second | advice counts the offers' frames, and a gateway acts on it at once | 4,543 | 8,435 | 5,951 | 10,751 | about 4.5 s |
| second | and ten batches a second | 4,287 | 27,764 | 27,647 | 9,855 | about 4.2 s |
| third | five again; idle lanes remember a thin link; roll calls, relays, early fetching | 2,223 | 7,203 | 5,567 | 3,567 | about 2.3 s |
| third | the same | 3,391 | 11,037 | 8,767 | 12,095 | about 2.2 s |

**The second cluster's runs were worse, although eleven of thirteen gateways now left within about 2 s.** In the traced one the leader was on a thin link, and the next view failed too, so everybody waited 4 s. That hides what the quicker moves gain by themselves.
The 27 s were a fault of our change: one gateway moved to a thin neighbour, and stayed, because its own link was full too and it blamed that. A carrier's admission now comes first.

The mend for both was to remember a link's recent worst (`policy/idle_link.rs`). Idle lanes advise by it, and validators offer to lead by it. It was not measured apart from the other changes of the last two rows.
Its price is that a gateway stays away from home for a minute or two after the link is back, and that a validator with one false dip is passed over as a leader for about as long.

## What came next

Two or three thin firms in each of those runs took 20 s to catch up, and the payee was up to 12 s late. [Leaving a collapsed lane](../decisions/gateway/leaving-a-collapsed-lane.md) and [mirrors that lagged](../decisions/reading/mirrors-that-lagged.md) have the causes.
[Peaks at 128](peaks-at-128.md) has the higher loads.
