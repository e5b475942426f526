# Copies of unreadable own batches fill the disk (open)

## How it showed
A tester of [the mending from memory](bug-journal-left-unmended.md) made reads in `own/` fail with `EIO`, also in new files, and then one write. The validator filled a disk of 200 MiB in 45 s, and stayed halted after the fault had ended.

## Cause
Each reopening wrote the unreadable batches again, failed to read the copies, and was repeated half a second later.

## Two fixes that were undone
Each was broken by a further tester, on real processes. With each, the operator's remedy then lost six accepted transactions, which is worse than a full disk.

| attempt | how it failed |
| --- | --- |
| 90c593f: copy a batch twice at the most. | A passing spell used up both copies, so a later bad sector was never mended. And copies whose sync failed still filled the disk. |
| a70a599: count those too, and clear the count after a sound look. | The bad sector can come before that look. And two failed syncs used up the copies of a batch that lay on one bad sector. |

So no bound on their number will do. Not yet tried: one copy a minute, or to take back the room of copies to which nothing refers.

## Test
`a_batch_whose_copies_cannot_be_read_either_is_not_copied_without_end`, in the store's `start_files.rs`, is expected to fail.
