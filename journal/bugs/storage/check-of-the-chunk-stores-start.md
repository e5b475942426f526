# The check of the chunk store raised a false alarm, and kept a true one from `fsck`

## How it showed
A tester of [that check](chunks-of-an-earlier-disk.md) found both, on real processes. A validator that was killed, and then started with a smaller budget and no quorum, listed a loss at its next start.
And `fsck` exited with 0 on another disk's manifest, which a start did count as a loss.

## Cause
Eviction goes by the newest block on the disk, and the check went by the journal's, which a kill can leave behind. And that loss named no damaged file, which is what `fsck` reports.

## Fix
The check takes the newer of the two blocks, and names the manifest.

## Test
`so_is_a_manifest_that_begins_later_than_its_own` and the test after it, in the store's `other_disks.rs`.

## Cost
None.
