# Budgets, the archive, and a start that does not depend on the log's length

*A part of this design is superseded. See [A catalogue for the archive](a-catalogue-for-the-archive.md).*

**The problem.** A chunk is stored before its batch has a slot, and is asked for by slot, perhaps from
the archive. A day has 11 million slots, and neither memory nor a start may grow with them.

**Finding a chunk's slot.** We first meant to note slots in the chunk index as blocks arrive. That state
is lost at a restart, and is wrong after a jump, when blocks are missing. Instead each chunk records the
newest block at the time of its vote, and eviction walks the blocks from there. The first block whose
tip has reached the batch either holds it, or proves it void, or, if blocks before it are missing, says
nothing, and the chunk is copied forward. Eviction needs no state, and voting no more than an append.

**Finding a slot in the archive.** A local catalogue grows, can be damaged, and dies with the disk that
the archive is meant to outlive. Names that carry their slot range, in folders of 10,000 slots, need one
listing and no catalogue. The local archive goes through our own `Disk` and not through `object_store`,
which serves S3: that way its objects are synced before the originals are deleted, and the simulator's
power cuts and full disks reach it too.

**Two chores, not one.** With one housekeeping thread, a thinning that waits for a slow archive would
also stop the deleting of chunks that need no archive, and fill the chunk store for no reason.

**A day's worth.** `examples/long_log.rs`: 128 lanes, tiny batches, a 512 MB budget for the log. Three
starts each, on a busy machine. What a start reads is the chunk store and two last segments.

| slots | start, ms | peak memory of a start, MB | a slot's block and path, µs |
| --- | --- | --- | --- |
| 110,592 | 343, 391, 370 | 49 | 108 to 116 |
| 1,101,824 | 312, 395, 435 | 40 | 97 to 112 |
| 11,001,856 | 279, 260, 261 | 50 | 121 to 123 |
| the same, with none of it in the page cache | 491, 547, 451 | 50 | about 1,000 |

The process that wrote the last ten million slots peaked at 113 MB. Its folder held 1.5 GB of blocks,
2.2 GB of log, index and tree, and 4.3 GB of archive. Batches this small grow when they are thinned,
since a chunk has a path and at least 64 bytes.

**Speed**, from `benches/stores.rs`: medians on ext4, with 300 KB batches at n = 128.

| | |
| --- | --- |
| commit 1 record / 32 records | 0.21 / 0.31 ms |
| commit 1 vote / 32 votes with their chunks | 0.51 / 0.93 ms |
| append to the whole log | 431 MB/s |
| thin the whole log | 346 MB/s |
| read a batch, cached / a path among 100,000 slots | 73 / 41 µs |
| create and open a store in memory, for the simulator | 21 µs |

**The two storage scenarios**, once each, on four machines of four cores with the disks in memory. Both
met every expectation.

| | chunk store, MB | all of the disk, MB | memory, MB |
| --- | --- | --- | --- |
| `nobody-keeps-up-16` | 40.2 of 64 | | 246 of 512 |
| `laggard-16` | 40 of 64 | 866 of 1,250 | 271 of 512 |

An earlier run of `laggard-16`, on one overloaded machine and with the system's allocator, kept the disk
bounds and missed the others, memory among them, at 589 MB. In `nobody-keeps-up-16`, after the load had
ended, the slowest reader on two of the machines stood still for 20 s and then caught up. We do not know
why.

**A laggard that is starved of CPU** fills its download buffer with batches that wait to be judged, which adds up to 256 MiB to the figure above. That is most likely why `laggard-16` once reached 524 MB on a saturated machine.
With four validators, and the laggard's judging threads starved on purpose, its memory rose from about 90 MB, stayed near 380 while they starved, and peaked at 458 and 468 MB in two runs.
Keeping the last third of the buffer for late sources gave 334 and 478 MB. That does not lower the worst case, and it was not kept.

**Do the tests have teeth?** We took out fourteen rules of the stores, one at a time. Twelve failed a
test at once. Two did not: sweeping a pack that is only partly released, and counting a slot that awaits
repair as held whole. Each has its test now.

**Wrong guesses.**

- A test expected a validator with a dead archive to fill its chunk store, and waited six minutes for
  it. It never does while the other three sign checkpoints, which release its chunks. It takes a second
  fault, and the test now has one.
- At first a damaged last slot just shortened the log, to be retrieved again. `fsck` could not tell that
  from a repaired log. An index row is written only after its frame is synced, so the index now vouches
  for the length.
- A commit whose chunks did not fit was retried for ever. But room may come only from ordering older
  chunks, and agreement's records wait behind that commit. It is now given up after two seconds.
