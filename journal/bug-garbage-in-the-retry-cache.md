# A saved batch that was read as garbage was saved again by a retry

## How it showed
A tester found it, on real processes. Reads in `own/` returned garbage for 5 s, and one sync failed. Ten saved transactions were then sent again, and all ten were in the log twice.

## Cause
Each reopening loads the retry cache anew. It left out an ordered batch that seemed damaged, after one read.

## Fix
Such a batch is taken from the log, like [one that cannot be read](bug-unreadable-ordered-batch.md). That also keeps G8 if the damage is real.

## Test
`an_own_batch_that_is_read_as_garbage_is_not_saved_twice`, in the node's `retry_cache.rs`.

## Cost
After damage to `own/`, submissions wait until the log can give those batches. No format changes.

## What is left
A validator that only votes has no log, and still leaves the batch out. If it waited, real damage would stop its submissions for good. `nor_is_one_at_a_validator_that_only_votes` is expected to fail.
