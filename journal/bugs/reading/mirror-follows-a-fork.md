# A mirror raised no alarm at a fork of the log

## How it showed

A test put all validators back on their founding folders, witnesses included, and let the new log outgrow the old. The mirror, which held the old one, said nothing.

## Cause

A mirror took any block above its head that f + 1 validators had acked. It never compared a parent hash, or acks on a block that it held.

## Fix

It compares both. A block after a gap waits until the validators have acked the mirror's own head again, which costs a round trip for each gap.
At a contradiction it logs an error, takes nothing more from the validators, and counts as stalled, so it is not ready and pages.

Leaving the gap to backfilling would save that round trip, but the block of the other history would be on the disk by then. As it is, the folder stays a clean copy of the lost log.

## Test

`a_mirror_never_follows_validators_that_contradict_its_blocks` in `cli/tests/cluster/readers/forks.rs`.
