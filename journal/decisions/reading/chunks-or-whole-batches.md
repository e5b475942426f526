# Retrieval by chunks against whole batches

*The relay tree of 0.1 has been replaced: see [sharing a link](../network/sharing-a-link.md).*

**The problem.** Chunks are there the moment a batch is ordered, spread the load over all uplinks, and
save the k-th that a voter has already. But each carries a Merkle path, and is one more read from a
disk. A whole batch is one answer with no path, but at first only its owner has it.

Commit `5f7780d` has both, and `FORM=chunks` or `FORM=whole` in the environment picks one. *Whole* asks
the owner or any peer that is known to have the batch, and falls back on chunks if that peer fails.
Figures are from single runs of 40 s on four virtual machines of 8 cores, with disks in memory.

| n = 16 | whole | hybrid |
| --- | ---: | ---: |
| `slower-than-the-log`: worst read share (at least 0.45) | **0.39** | 0.52 |
| the same: mean reading, and downlink used, Mbps | 21.4 of 42.4 | 29.2 of 45.7 |
| `steady`: `readable_p99_ms` (at most 2,500) | **2,527** | 1,207 |
| the same: mean downlink, Mbps | 113 | 103 |
| the same: mean cores | 0.31 | 0.30 |

At n = 16 the hybrid nearly always picks chunks. Chunks alone, one build earlier, read 29.1 of 46.0 Mbps.
Whole batches waste the chunk that a voter holds, and a busy owner must send its lane 15 times.

**At n = 128 with small batches it is the other way round.** `crowd-128` orders about 200 batches of
4 KB a second, so a chunk is 128 bytes with a path of 224, and every validator read thousands a second
from its disk for others. All 128 shared the 32 cores:

| `crowd-128` | saved/s | p99, ms | cores each | downlink, Mbps |
| --- | ---: | ---: | ---: | ---: |
| no retrieval, as a control | 3,010 | 1,631 | 0.14 | 2.7 |
| chunks | **2,467** | **11,903** | 0.20, and the machines saturated | 20.4 |
| hybrid with a relay | 3,022 | 1,671 | 0.16 | 10.5 |

I had expected the count of messages to be the cost, and had spaced ranges a second apart for that.
The threads that read chunks for peers cost more than the one that handles the messages.

**The choice** is the hybrid (R1): a batch comes whole if that is no more bytes than its missing chunks,
and a peer with time to spare is known to have it. That alone does nothing for new batches, which nobody
has yet. So for a light log in a large committee, one validator in sixteen gathers chunks, and the rest
pass the batches down a tree (R10). It costs the last of them a few round trips, and 3 s if a parent
fails. The first of each group does more than its share, and is always the same validator.

**Coding a chunk again** for a peer is k times the work of reading it. Owners skip some voters, so that
would be common. It is therefore done only for an asker that has found stored chunks scarce (R9).
This was reasoned, not measured.
