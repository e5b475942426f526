# What a batch costs a validator

**The problem.** Every validator spent about 1 ms on every batch of the cluster, and 51 ms a second besides. The aims were 0.5 and 20. **We have shown neither.**

## The profile

This is a validator that only votes in `good-day-32`, with 136 batches and 13 blocks a second, and its disk in memory. It took about 330 ms a second.

| part | share |
| --- | --- |
| the mesh's thread, of which over half is the kernel | 31% |
| BLS, for batches and for blocks | 23% |
| the protocol's own code, in which no function has 1% | 11% |
| the kernel on the ordering thread, which wakes 900 times a second | 9% |
| commits | 7% |
| Ed25519 | 6% |

Nothing stands out but signatures, packets and wake-ups. On a real disk each offer also cost two syncs.
With few batches at 128 validators, the mesh has half of the time. It sends each peer about five small packets a second, most of them link stamps (B1).

## The options

| option | verdict |
| --- | --- |
| One vote for several offers | Not built. Voters would sign different groups, and such votes do not aggregate. It could save 0.24 ms at most. |
| Rarer stamps | Not done. They are how a collapsed link is noticed. So the cost when idle is unchanged. |
| **Votes on batches wait up to 20 ms, and share a sync** (D1) | Kept. With early tips no block waits for them, and any other message takes them along. |
| **Meanwhile, offers and certificates wake nobody** | Kept. That ends while a lock vote waits for one. |

## Measured

These are ms a second in `good-day-32`, as means of eight voters. Other tenants took 19 to 26% of the machine, which inflates all of them.

| | the commit thread | the same on ext4 | the ordering thread | its wake-ups |
| --- | --- | --- | --- | --- |
| `vote_delay_ms = 0` | 50 and 43 | 79 | 234 and 235 | 736 and 721 |
| shared syncs | 26 | | 239 | 716 |
| and fewer wake-ups | 25 and 26 | 59 | 228 and 232 | 616 and 648 |

**A wrong guess:** we expected 7% from the second change, and at this size it gains 1 or 2%. We kept it because 128 validators have nearly twice the batches, but did not measure it apart there.

| 40 s of `firms-128` on 131 machines with ext4, one run each | the median validator's share of a core | p50, ms |
| --- | --- | --- |
| `vote_delay_ms = 0`, which turns both off | 51.9% | 559 |
| both | 42.4% | 583 |
| both, with `pace_bursts = false` | 42.8% | 595 |

At about 250 batches a second, that is 0.4 ms less for each. **It costs about 20 ms of the median there,** and 2 ms at 32 validators with disks in memory. Our guess is that lock votes now wait for the held chunks' sync.
An operator with processors to spare can turn it off.
