# A soak of one hour

A model that had written none of the code ran a release build of 51499aa7 for an hour, recorded what its applications sent and got, and then held that against the log.
Other work kept the machine's 32 cores at a load average of 100 to 670 throughout.

| | |
| --- | --- |
| nodes | 4 validators that only vote, and 3 mirrors with 2 shards each |
| budgets | 128 MB of chunks, 100 MB of log and 16 MB of blocks, so that all move to archives within 10 minutes |
| gateways | two accounts, each with a writer and a standby on folders of 100 or 60 MB, and a payee's gateway. Keys are kept for 300 s. |
| load | 1,400 sealed payments a second, of which 100 have deadlines from 50 ms ago to 10 s ahead. One request in 20 is sent again, to either gateway. There are also questions, cancellations, receipts, statements and verdicts. |
| faults | 89 pauses and 67 kills of 1 to 15 s, and 26 wipes, of validators, shards and gateways. Mirrors were only paused and killed. Up to one validator, one mirror or shard, and one gateway were struck at a time. |

Two validators, one mirror with its shards, one account's gateways and the payee's were never killed, so that a leak would show.

## The answers

| what | count | wrong |
| --- | --- | --- |
| payments that were called saved, each found once in the log at its position, with its data and within its deadline | 4,955,340 | 0 |
| payments that were called late, none of which is in the log | 85,930 | 0 |
| answers to retries, each equal to the first | 264,370 | 0 |
| answers about keys within the retention, none of which was 404 | 5,596 | 0 |
| cancellations with a verdict | 161 | 0 |
| entries that the payee polled, which are all of its topic | 495,534 | 0 |
| statements, which verify and equal the log | 162 | 0 |

Every payment got its answer. The median wait was about 0.1 s and the longest 21 s. The median rose to 0.9 s in the last half minute, for a reason that was not traced.
Two mirrors gave the same bytes for the whole log. One of those reads ended with "too few validators answer" when a validator was wiped after the hour, and went on when it was repeated from that slot. The third mirror's read was given up, for the reason below.

## Memory, descriptors and disks

These were sampled every 30 s. Memory is the most in each quarter of an hour.

| never killed | memory in MB | descriptors, at most | MB on the disk beside the archive, at most |
| --- | --- | --- | --- |
| a validator | 214, 230, 233, 248 | 99 | 134 |
| another | 212, 207, 228, 258 | 98 | 134 |
| a coordinator | 101, 113, 117, 125 | 80 | 150 |
| a shard | 108, 103, 112, 141 | 59 | 127 |
| a writer | 80, 90, 91, 92 | 61 | 94 |
| its standby | 79, 90, 85, 86 | 58 | 93 |
| the payee's gateway | 76, 88, 84, 87 | 31 | 0 |

The nodes' memory rose a little. That does not look like a leak, since a validator and a shard that had been restarted 10 and 8 minutes before the end had 249 and 153 MB too. An hour cannot rule a slow one out.
The coordinator's log had not yet reached its budget. Gateways forgot old keys, and their folders stayed level from the sixth minute on.

## Restoring is slow over archived blocks

A wiped validator was restored in 10 s in the seventh minute, in 202 s in the fifteenth, and in over 400 s later. No node had the batches whole, so it rebuilt them.

The first guess was the store's review of the owed slots, whose thread was busy all the time. Each step searched again for the blocks of 4,096 slots. These are single measurements of 10 to 30 s on the soak's log:

| the restoring validator's blocks are | build | slots a second | maintenance's processor time for each |
| --- | --- | --- | --- |
| in its archive | 51499aa7 | 109 to 143 | 4.1 to 5.1 ms |
| in its archive | a development build that reuses the known headers | 44 to 134 | 1.2 to 2.1 ms |
| on its disk | 51499aa7 | 2,060 | 0.37 ms |
| on its disk | that development build | 2,339 | 0.19 ms |

So the guess was wrong: the searches waste processor time, but do not set the pace. That change passed the store's tests, and was left out of the release because the simulator had not run it.

Retrieval rebuilds a slot only while its block is at hand. A wish fetches the 128 blocks *after* the wanted one, restoring goes backwards, and it tries again once a second.
A fix would give retrieval all that it needs of a slot along with the wanted header. That is [a known issue](../../KNOWN-ISSUES.md#running-a-validator).

## A repaired shard is slow to read

Both shards of the third mirror had been wiped in turn, with their archives. A read of the whole log got about 12 slots a second from the repaired part, against 300 at the other mirrors.
One shard used a whole core, and read 290 MB a second from 70 of its catalogue's 122 pages, of which it caches 64.

Repairs go from the newest slot back while new slots arrive. So each page that is closed meanwhile spans all the slots between, and each read looks at every such page. A larger cache would only move the limit.
A fix would keep repairs and new slots in different pages. That is [a known issue](../../KNOWN-ISSUES.md#reading) too.
