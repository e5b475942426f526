# Crowded lanes

*A part of this design is superseded. See [Lanes at the speed of the link](lanes-at-the-speed-of-the-link.md).*

**The slowest payments were in lanes that nearly filled their uplinks, and yet kept up. Such a lane now offers to fewer voters, and tells its gateways to look for room.**

## The problem

`firms-128` missed its p99 of 1 s in two runs of two, and `peak-128` missed 1.5 s by far. We counted whose payments were over the bound. Two thirds were those of a few firms, for tens of seconds at a time, while their validators' links were at a low.

- An owner offered each batch to all 127 peers, which costs 2.9 times its load. It fell back on a quorum only if one batch would take the link over 220 ms. With [spare batches](../agreement/spare-batches.md) a busy lane has one every 100 ms, so the link was overfull long before that.
- A gateway left only once keys piled up. A lane that just kept up held it at 1.1 to 1.6 s for as long as the link stayed low.
- The mesh's estimate grew only while 80% of it was used. So a hub on 500 Mbps paced its offers as if its link were nearly full.
- Offers could leave 4 ms' worth at a time. A validator whose processors were a third stolen woke too seldom for that, and sent 60 to 110 Mbps on a link of 172.

## What changed

- A lane is crowded if offers to everybody would take over 70% of the rate that [its votes have shown](pacing-bursts.md), or 85% of the mesh's estimate. It then offers to a quorum and five more.
- It leaves the leader out. The leader would propose the batch early, and the whole block would wait for voters that are near the owner. Now only that lane waits, for its certificate.
- After 1.5 s of that it says so in its advice. A gateway then asks eight neighbours, and moves if one offers three times its load, or twice what it has. Of two gateways at a hub the lighter one goes, since it finds room first.
- [Idle validators test their links](testing-idle-links.md), and validators offer to lead by what tests and votes have shown.
- The estimate may grow to twice the lane's traffic, and offers make up for 16 ms of a late wake-up. A gateway surveys 48 validators in place of 24.

| not built | why |
| --- | --- |
| Offer to as many peers as the link has time for. | It keeps the link full, and with a queue of 50 ms every dip then loses packets. |
| The gateway infers crowding from the advised rate. | The heavier of two gateways would notice first, and find no room. |

## What each part gains

These are the first 75 s of `peak-128`, one run each, on one cluster of 131 machines.

| switched off | p50, ms | p99 | longest |
| --- | --- | --- | --- |
| nothing | 639 | 1,143 | 2,016 |
| `test_link` | 639 | 1,151 | 2,939 |
| `report_crowding` | 663 | 1,295 | 1,793 |
| `spare_uplink` | 643 | 1,479 | 3,852 |
| all three | 651 | 1,999 | 3,709 |

The estimate's headroom, the late wake-ups, the survey and the choice of leaders have no switch, and were not measured apart. The whole scenarios ran on three other clusters, so they compare less well:

| p99, ms | `firms-128` | its worst firm | `peak-128` |
| --- | --- | --- | --- |
| before | 1,007 and 1,127 | 1,839 and 2,159 | 3,903 |
| crowding alone | 983 | 2,991 | 1,991 |
| with tests of links, late wake-ups, and [mirrors that spare heavy lanes](../reading/mirrors-at-the-peak.md) | 791 | 1,119 | 1,063 |

The finished build then had 1,019, 799 and 931 in `firms-128`, and 1,215 in `peak-128`. So the 791 was one of the better runs.

**It may have cost the drop something.** Its worst thin firm had 1,231 to 1,423 ms in four earlier runs, of which one had the tests of links. The finished build had 2,207, 2,879 and 2,015, where 2,500 is allowed.
Each time one firm was late for 3 to 4 s, between 25 and 45 s after the links fell. That looks like a move to a thin validator, or home. Those runs were not traced. Looking further away when behind is the only change to moves since the good run, and it gained next to nothing below, so it is the first thing to take out again.

## Why a million still misses

| payments a second, from 64 gateways | build | p50, ms | p99 | share over 2.5 s |
| --- | --- | --- | --- | --- |
| 500,000, for 60 s | crowding alone | 927 | 7,711 | 3.9% |
| 500,000, for 90 s | the finished one | 951 | 3,471 | |
| 700,000, for 60 s | with tests of links | 963 | 4,063 | 2.0% |
| 700,000, for 60 s | gateways that are behind look further away | 955 | 3,663 | 1.7% |
| 1,000,000, for 90 s | the same | 1,095 | over 36,000 | 19% |

The last run saved 1,004,398 a second from its 15th second on. We gave it 5 s to settle in place of 120, and three gateways still held 1% of the payments then.

- **The busiest gateway cannot catch up, by arithmetic.** It brings 39,000 payments of about 304 bytes a second, which is 95 Mbps, and a client may by default use three quarters of a lane's quota, which is 96. It has 3.9% of the payments, so the seconds that it loses in finding a carrier are enough to miss a p99.
- **South America has too few good links.** Its sixteen gateways each need a carrier with about 90 Mbps, and most there have less. Those that go north pay for a long way with slow uploads.
- **A move sends all unanswered batches again.** At these rates that is 5 to 10 MB.

The remedy for all three is to spread one chain over several lanes. But a batch counts only if it is ordered after the one before it (X4), so that needs a change of the rule. A firm can get the same effect today with several accounts.

## The questions for many machines

Each was written before its run. The slowest payments of `firms-128` and `peak-128` are in lanes that nearly fill their uplinks. Does it mend them if such a lane offers to fewer voters and tells its gateways to look for room?
And what is the highest load with a p99 of 2.5 s? Both depend on the 128 swinging links and on the costs of 127 offers, which one machine cannot hold.

Second: the first traces show gateways that move to idle validators on thin links. Do tests with padding find those links among 128 noisy machines, and does the drop still keep its bounds?

Third: what does each of the three parts gain by itself, on one cluster? And where do 700,000 and a million a second stand once gateways also look further away?

Last: does the finished build keep its bounds in three runs each of the good day and the drop, and where do the other scenarios stand?
