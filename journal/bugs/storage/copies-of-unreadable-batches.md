# Copies of unreadable own batches filled the disk

## How it showed
A tester of [the mending from memory](../recovery/journal-left-unmended.md) made reads in `own/` fail with `EIO`, also in new files, and then one write. The validator filled a disk of 200 MiB in 45 s, and stayed halted after the fault had ended.

## Cause
Each reopening appended the unreadable batches again, failed to read the copies, and was repeated half a second later.

## Two fixes that were undone
Each was broken by a further tester, on real processes. With each, the operator's remedy then lost six accepted transactions, which is worse than a full disk.

| attempt | how it failed |
| --- | --- |
| 90c593f: copy a batch twice at the most. | A passing spell used up both copies, so a later bad sector was never mended. And copies whose sync failed still filled the disk. |
| a70a599: count those too, and clear the count after a sound look. | The bad sector can come before that look. And two failed syncs used up the copies of a batch that lay on one bad sector. |

So no bound on their number will do.

## Fix
A batch is written again as often as before, but in the same room. Copies get a segment to themselves, which is written as a draft, synced, renamed and closed. A failed write or sync so leaves nothing behind.
If that segment cannot be read either, a new file with the same bytes takes its name, as for the journal. The batches keep their places, so whichever journal is on the disk stays true.
Nothing is counted or deleted, and a reopening still ends only once it has read every unordered batch from the disk.

A batch gets a second copy only if the closing of its segment fails, if that file cannot even be measured or is no longer in the series, or after a restart.

## Test
`a_batch_whose_copies_cannot_be_read_either_is_not_copied_without_end`, in the store's `start_files.rs`, and in `own_copies.rs` `no_spell_leaves_more_than_one_copy_of_a_batch` and `a_copy_that_fails_keeps_no_room`.
Three more there hold the limits: a bad sector is mended after any spell, nothing else gets into a segment of copies, and no random mix of faults costs a batch.
In the testers' runs on real processes, `own/` now holds one copy of each, and none is lost.

## Cost
A copy begins up to two segments. Its batches stay in memory until all in that segment are ordered, and for up to a minute more. While a spell lasts they are still written twice a second. No format changes.
