# Copies of unreadable own batches filled the disk

## How it showed
A tester of [the mending from memory](bug-journal-left-unmended.md) made reads in `own/` fail with `EIO`, also in new files, and then one write. The validator filled a disk of 200 MiB in 45 s, and stayed halted after the fault had ended.

## Cause
Each reopening wrote the unreadable batches again, failed to read the copies, and was repeated half a second later.

## Fix
A process copies a batch for a failed read only twice. After that it waits until the batch can be read, as it does for any other file.

## Test
`a_batch_whose_copies_cannot_be_read_either_is_not_copied_without_end`, in the store's `start_files.rs`.

## Cost
A third bad sector under one unordered batch waits for the operator.
