# A full disk without a reserve stayed full after its bucket was back

## How it showed
It was left over from [two](halted-after-the-bucket-was-back.md) [finds](eviction-on-a-full-disk.md) of independent tests. The validator had put its oldest segment in the bucket, and stayed halted.

## Cause
Deleting the segment takes a new manifest, and there was no reserve to borrow that room from. A file system without `fallocate` never had one.

## Fix
Where `fallocate` is refused or takes no blocks, the reserve is written out, with bytes that do not compress.

A reserve can still be missing, as in a folder that was copied onto a tight disk. A running validator then does what a start already did for the log: it overwrites the manifest in place, and deletes the segment.
Before it does so for chunks, it marks the catalogue of packs as partial, also in place, so that the scrub lists the new pack after a crash. It deletes nothing while a loss is unsaved.

To delete the segment first would need no write at all, but the reopening would then take it for lost each time.

## Test
`chunks_leave_a_full_disk_that_has_no_reserve`, and two tests that cut the power at each write of such an eviction and such a thinning.

## Cost
A written reserve costs up to 50 MB of writes at each start. A crash in the midst of an eviction in place loses nothing, but the next start may withdraw its votes and look for all its shares.

## What is left
Without a reserve, an operator must still make a little room if the oldest segment has unordered chunks, or if the disk needs room even to overwrite.
[A start can now move chunks too](start-could-not-move-chunks.md).

An archive on the same disk cannot take chunks or whole batches off it, since they must be kept. No program can mend that.
