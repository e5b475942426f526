# One unreadable batch that was long ordered stopped all submissions

## How it showed
A tester found it, on real processes. One sector of a closed segment of `own/` answered `EIO`. After a restart or a failed write the validator voted and gave the cue, but every submission there timed out.
That never ended by itself, since only new batches make an old segment expire. The operator had to give the file up.

## Cause
The port loads the batches that retries are checked against before it takes a submission. It must not skip one that it cannot read, or a retry would be saved twice (G8).

## Fix
An ordered batch is in the log too. The port takes it from there, or from the peers if that slot is thinned, and checks its root. It waits only while neither place gives it.

## Test
`own_batches_that_cannot_be_read_hold_up_no_submission_and_are_not_saved_twice`, in the node's `retry_cache.rs`.

## Cost
If the log cannot give the batch either, the disk is tried again every 11 s, not every second. No format changes.

## At a validator that only votes
It has no log, and at first still waited until the file was given up. It now [takes the batch from its peers](garbage-in-the-retry-cache.md#at-a-validator-that-only-votes).
The test is `nor_do_they_at_a_validator_that_only_votes`.
