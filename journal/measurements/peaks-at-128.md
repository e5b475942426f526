# Peaks at 128

**128 validators save 300,000 and even a million payments a second. The slowest waits miss their targets, because an idle validator does not know its link, and so gateways move by trial and error.**

[Crowded lanes](../decisions/network/crowded-lanes.md) has what came of this. Every figure is one run on 131 machines. `peak-128` was cut to 50 s with the step at 15 s, so the cold start of its eight new gateways weighs four times as much as in the whole scenario.

## A step to 300,000

| cluster | build | p50, ms | p99 | longest | new gateways that left home |
| --- | --- | --- | --- | --- | --- |
| first | five batches a second for each lane | 995 | 3,951 | 5,829 | at least four |
| second | spare batches | 759 | 2,463 | 3,466 | seven |
| third | advice by use, and paced bursts | 771 | 2,287 | 3,314 | one |

**A lane advised equal shares.** A hub's new gateway needed 5.8 MB/s, and was told 6 to 7, although its neighbour used far less than the other half. At the first small dip it left, and each move cost 1.5 to 2.5 s: what is unanswered is sent again, on a connection that must first gather speed.
Twenty seconds later it went home, since home offered half of what its carrier did, and was at the same edge again. Three rules changed:

- A stream is advised of its share, or of all that the others have left in the last 2 s, if that is more.
- A gateway leaves at once only below half its load. Above that, it waits until keys really pile up.
- Home must offer twice the load, or as much as the carrier.

The third run hid that gain behind [a fault of paced bursts](../decisions/network/pacing-bursts.md), which kept four hubs at 1.4 to 2.5 s.

With that mended, the whole scenario had a median of 727 ms, a p99 of 3,903 and a longest wait of 5,863. That is worse than the short runs, and we did not trace it. So the three rules are shown to save moves in the first 50 s, and not to shorten waits.

## A million

`million-128`, cut to 35 s and on the first of those builds, saved 989,350 a second from the 15th second on. The median wait was 1.6 s and the p99 19.7 s. The mirrors read a third of the log, which is [their machines' limit](../decisions/reading/mirrors-that-lagged.md#what-is-left).

A gateway there brings 30 to 100 Mbps, and its carrier sends twice that. Over half of them must leave home. But an idle validator takes its link for 200 Mbps, whether that has 70 or 1,000.
So the hubs looked no better than anybody, several gateways chose the same small link, and some moved eight times. The worst were 10 s behind before they had found a place, and then had little room to catch up.

| way to know an idle link | why it is not built |
| --- | --- |
| A short train of padding, timed by the stamps | 170 KB take 14 ms at 100 Mbps, which is about the noise of a shared machine. |
| Padding as a download of the lowest rank, for 0.1 s in every 10 | It costs 2 Mbps at each validator, and only confirms 200 Mbps. It is the one to try first. |
| The same, but only when a gateway asks | It adds half a second to each move. |

By our estimate even right choices would not reach a p99 of 2.5 s. Even after the start, some gateway moved about every second, and a move makes one of 64 gateways late for two seconds, which is 3% of the payments.
A move must also become cheaper, for example by not sending again what the old carrier has dispersed.
