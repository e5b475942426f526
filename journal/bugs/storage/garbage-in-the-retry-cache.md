# A saved batch that was read as garbage was saved again by a retry

## How it showed
A tester found it, on real processes. Reads in `own/` returned garbage for 5 s, and one sync failed. Ten saved transactions were then sent again, and all ten were in the log twice.

## Cause
Each reopening loads the retry cache anew. It left out an ordered batch that seemed damaged, after one read.

## Fix
Such a batch is taken from the log, like [one that cannot be read](unreadable-ordered-batch.md). That also keeps G8 if the damage is real.

## Test
`an_own_batch_that_is_read_as_garbage_is_not_saved_twice`, in the node's `retry_cache.rs`.

## Cost
After damage to `own/`, submissions wait until the log can give those batches. No format changes.

## At a validator that only votes
That fix left such a validator out. It has no log, so it still skipped the batch, and saved the retry again.

It now fetches the slot from its peers. Retrieval recalls it like a thinned one, though it lies beyond the retrieved prefix, and checks it against the ordered header (rule S8).
That works even if nobody keeps the log, since the voters then keep their chunks. The receipt of a retry is made from the same source. Nothing is written.

Two other ways were not taken. To keep the cache in memory over a reopening would not help at a start. To give up after a time would save the retry twice just when the network is slow too.

The cost is that submissions wait until the batches are there, after each start or reopening, until the damaged segment expires. It fetches 16 at a time, so a full segment of 2,048 takes at least 128 round trips.
They also [wait while the peers cannot give the slot](../agreement/silent-wait-for-the-retry-cache.md), as when their buckets are down. If more than f validators have lost a slot for good, they wait for good, as at a validator that keeps the log. No format or message changes.

The tests are `nor_is_one_at_a_validator_that_only_votes`, `nor_are_many_though_nobody_has_the_log_and_the_peers_come_late` and `nor_after_a_failed_write_at_a_validator_that_only_votes`.
