# Restoring from shards, beside the backfill

**The problem.** A validator on a new disk counts among the f until it has a share of every slot. With 128 validators the log grows by 280 slots a second, so restoring must do 2,800 to be ten times as fast. Reading the code showed four things in the way.

| what | why | the change |
| --- | --- | --- |
| With shards it downloaded the whole log. | Only a mirror with whole batches could code one chunk for it, and nobody outside a mirror knows which shard has a slot. | All shards of a mirror get the same request, and each answers for what it has. |
| It rebuilt 100 slots a second once its blocks were archived. | Rebuilding asked for each slot's block again, and those came in the wrong direction. | The store keeps what the block says of each wanted slot. |
| It waited for the end of the backfill. | It began with the newest slots and stopped at the first missing block, while blocks come oldest first. | It sweeps through the slots whose blocks it has. |
| The backfill brought one answer of 256 KB a round trip. | Each answer names the hash that checks the next. | Four stretches are filled at once. |

The window of 4,096 slots also slides now, and is filled again five times a second while it moves quickly.

## Finding a slot's shard

| option | why not, or why |
| --- | --- |
| The coordinator fetches the batch and codes it. | Its link would carry the whole log, ten times as fast as that grows. |
| Ask the shards in turn. | A slot would take half as many round trips as there are shards, which may be 32. |
| The coordinator tells where each slot is. | It keeps no such map, and the wire would change. |
| **Ask all shards at once.** | It was chosen. A missing slot costs a byte, and the message exists already. A shard of 0.4.0 says that it has nothing. |

A request first gives each shard room for twice an even part, since room for everything at each would count many times against the link. What is left over is asked for once more with room for all, and is then rebuilt.

## Measured

`python3 checks/restore.py target/release/tidelog --slots 4000 40000 --bytes 10000`, on a quiet machine with 32 cores, before and after in turn, three times each.
Ten validators only vote, so k is 4. One mirror has four shards. Old blocks and the shards' old batches are in archives that are folders. The time runs from the start of the empty validator until `status` counts no slot to restore.

| log | its share | downloaded before | after | time before | after | slots a second before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,100 slots, 700 blocks, 51 MB | 13 MB | 52 to 55 MB | 15 MB | 3.9 to 5.3 s | 2.9 to 4.0 s | 780 to 1,060 | 1,030 to 1,390 |
| 40,100 slots, 6,900 blocks, 498 MB | 124 MB | 517 MB | 148 to 149 MB | 40.4 s | 10.4 to 12.1 s | 990 | 3,310 to 3,850 |

The earlier code has one figure for the long log, since its other two runs were cut off by a limit of 130 s on the whole run, most of which is the growing of the log.

**The limit.** The least download is the share, and it took 1.19 times that. The rest is blocks, headers and paths. On a link of 200 Mbps the share takes 5 s, and reading it back from a bucket as long again, so the 11 s are about what that link allows.
The short log shows that about 2 s go into recovering before the first share. Between the two lengths the rate is 4,000 to 4,800 slots a second, which is 14 to 17 times the growth at 128 validators. What bounds it on loopback was not traced.

**Not measured.** The changes were timed only together. This machine cannot delay packets, so the four stretches are shown only by arithmetic: at 150 ms and 21 KB a block, one search gets 80 blocks a second, against the log's 10.
No run had 128 validators or a real bucket. At that size the shards together must read and code 560 MB a second for the tenfold rate, and each works on one request of a validator at a time.

## What went wrong on the way

- A search that had given a stretch up still counted that stretch's requests as its own, and cancelled those of the search that had taken it over. That one then waited for ever. Four of the simulator's histories found it.
- Four searches at once made peers with slow disks give 25 answers where 14 were needed, since each search had to learn its own patience. Further searches now begin only while full answers come in their usual time.
- Always taking the newest available slots would leave a run on the list of losses for each step of the backfill. Beyond 1,024 runs the list joins them, and restored slots would be owed again. A sweep leaves few.

## What it costs

- A shard has two more threads, and codes for validators. A request may keep one busy for 1.5 s.
- A shard's answer is waited for 8 s, against a mirror's 1 s, since its old batches lie in a bucket. So a shard that has just died can hold restoring up for that long. A mirror that lies by answering just in time can hold each slot for 16 s before it is rebuilt.
- A new loss of recent shares waits until the sweep that is under way has ended.
