# Copies of unreadable own batches filled the disk

## How it showed
A tester of [the mending from memory](bug-journal-left-unmended.md) made reads in `own/` fail with `EIO`, also in new files, and then one write. The validator filled a disk of 200 MiB in 45 s, and stayed halted after the fault had ended.

## Cause
Each reopening wrote the unreadable batches again, failed to read the copies, and was repeated half a second later.

## Fix
A process copies a batch for a failed read only twice. After that it waits until the batch can be read, as it does for any other file.

Another tester broke the first form of this twice. The count never fell, so a later bad sector was left to the operator, whose remedy lost six accepted transactions. And copies whose sync failed were not counted.
Now the count is cleared by each look that reads all batches, and only a copy that found no room goes uncounted.

## Test
`a_batch_whose_copies_cannot_be_read_either_is_not_copied_without_end` and the test after it, in the store's `start_files.rs`.

## Cost
A lasting bad sector under a batch whose two copies were used up since the last sound look waits for the operator, as any did before the mending.
