# Submissions waited in silence for the retry cache

## How it showed
An independent test of [an earlier fix](../storage/garbage-in-the-retry-cache.md#at-a-validator-that-only-votes) found it on real processes. It flipped one bit of an ordered batch in `own/`, at a validator that only votes.
In two cases every submission then hung for as long as a bucket was down, while `/readyz` said 200.

- The validator had lost `chunks/` too, and its own bucket was down. All its peers had the slot.
- The peers had thinned the slot, and their buckets were down. The validator's `status` showed nothing at all.

## Cause
The port takes no submission until the retry cache has all its batches, and nothing reported that wait.

In the first case the wait was needless. The download that restores the chunks had the slot in its buffer, and could not append it, since the whole log was at its budget.
A recall does not take in a slot that is in the buffer, so the port waited for bytes that were in its own memory.

## Fix
At a validator that only votes, a recall is answered from an entry that the download has judged. That entry was checked against the ordered header like any recalled one, and the download keeps it.

At any validator, once the retry cache has been loading for 5 s, `status` says that submissions and current reads wait, and `/readyz` and gRPC health fail. The cue does not depend on that, and plain reads are served as before.

## Cost
A load balancer that goes by `/readyz` also keeps plain reads from such a validator. No format or message changes.

## Tests
In the node's `port/retry_cache.rs`: `one_that_only_votes_takes_the_batch_from_a_download_that_cannot_be_stored` and `a_validator_whose_submissions_wait_for_a_batch_says_so_and_is_not_ready`.

## What is left
Without the batch, a validator cannot tell a retry from a new transaction, so it must wait or risk saving one twice (G8). It waits, in the second case until the buckets are back.
[Checksums now tell most of them apart](../storage/damaged-own-batch-held-up-all.md).

A validator that keeps the log takes the batch only from there. If its log lacks the slot, it also waits for as long as its own download does.
