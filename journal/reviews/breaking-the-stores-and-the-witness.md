# A test of the fixes of the stores and the witness

An independent test, run by a model, read 27f6d836, bfeb6261, 907963ac and 343360e7, and tried to break
them on the unchanged programs of 51eaab35. Each find showed twice, and did not show without its trigger.

## What broke

| find | cause |
| --- | --- |
| A copied witness still forks the log on a file system without times of birth, such as ext4 with 128-byte inodes. | The first folder of each fresh small volume has inode 12, so the copy passes for the original. |
| So does a move that is also the upgrade from 0.4.0. | A lineage of 0.4.0 is tied to whichever folder it is first met in, and that happens in both copies. |
| So does a move that copies the note and misses the lineage. | A note without a lineage passes for one of an earlier release, even beside a data folder of format 5. |
| A validator deletes the last sound copy of its chunk of a thinned slot, and keeps giving the cue. | `gives_back` reads through the cache of packs, which had the pack from before a bit flipped. |
| A shard deletes the last sound copy of a transaction, if a bit flips in its bucket while its disk refuses the deletion. | It remembers that it has read the segment back for as long as the deletion fails. By reading, chunks, blocks and thinning do the same. |
| `fsck --rebuild` at a shard locks 0.4.0 out before any start of this release. | It opens the store, which raises the format. |

In each fork, two of four validators moved and their old machines later started again. No operator said
`--gone` or `--moved`, and a transaction with a valid receipt was missing from a verified current read.

## What reading back costs

| case | 0.4.0 | now |
| --- | --- | --- |
| saved until a validator stops voting, while its bucket is down or hangs (a whole log of 16 MB, a chunk store of 96 MB) | 158 MB | 41 to 42 MB |
| a mirror with a budget of 64 MB fetches 198 MB, at 100 ms a request | 40 to 41 s | 67 to 71 s |
| its requests for that | 376 to 393 | 680 to 713 |

Each has two runs, on a busy machine. The validator went on by itself within 8 s of the bucket's return.

## What held

- A cluster of 0.4.0 off loopback, with two mirrors and two shards, was rolled under load. One witness was a
  bucket, and one a volume that was remounted. All 1,366 receipts were in the log at two validators and both mirrors.
  Saving paused for 0.5 s at most, and every `fsck` passed.
- Folders and buckets of c7995528 opened whole after the cut-over, also after this release's `fsck --rebuild`.
- On a full disk, the first start of a validator, a mirror and a shard went as under 0.4.0.
- The first guess was that the new scrub would make a shard forget sound packs when a bucket briefly answers
  with false 404s or a proxy's page. It did not.

## The tests and promises that changed

Most are as strict as before. N56 gives up the rollback, and N38 asks for one more command. Two tests are weaker:
`start_moved` lends a validator another's `handovers`, which no runbook does, and the test of a mirror's copies
no longer bounds the number of packs. The page of impossibilities now excuses only a cloned device, which the
three forks disprove.

## Not tried

Power cuts, and damage that is found while the disk takes no write. Those fixes were only read.

## What became of each find

| find | outcome |
| --- | --- |
| A copied witness forks the log after an upgrade, without its lineage, or without times of birth | [Mended by one rule.](../bugs/recovery/untied-witness-passed-for-its-original.md) A witness of 0.4.0 that is copied beside an empty or cloned data disk is a known issue. |
| A chunk is deleted on the word of a cache | [Mended.](../bugs/storage/deleted-on-the-word-of-a-cache.md) |
| A shard deletes on the word of an old reading | [Mended,](../bugs/storage/deleted-on-the-word-of-an-old-reading.md) also for the log, the chunks and the blocks. A reading stands for about 3 s. |
| `fsck --rebuild` locks 0.4.0 out of a shard | [Mended.](../bugs/storage/rebuild-locked-the-earlier-release-out-of-a-shard.md) |
| A validator stops voting sooner while its bucket is down | [Mostly mended:](../bugs/storage/outage-stopped-votes-sooner.md) 122 MB, against 40 MB before and 164 MB under 0.4.0, in one run each. |
| A mirror with a small budget catches up more slowly | Kept, as the cost of reading back. |
| The test of a mirror's packs has no upper bound | It has one again. |
| The test of `--moved` at a cut-over lends a file that no runbook names | Unchanged. |
| The leads | Not followed. |
