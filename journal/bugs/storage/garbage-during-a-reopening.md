# Garbage that was read during a reopening cost accepted transactions

## How it showed
An independent review suspected it, by reading. On real processes, reads in `own/` then returned garbage for 10 s, with no error, while a write failed.
The validator gave up its sound journal, though its memory had everything. It forgot its votes and recovered, and six of six accepted transactions never reached the log.

## Cause
Three places believed one bad read, as a start must:

1. The reopening wrote the batches again from memory and read them back. If that gave garbage too, it gave up the journal.
2. Before that, it cut the last segment of `own/` off where the garbage began. That destroyed the sound bytes to which the journal referred, so a restart during the spell lost them too.
3. Ordering reads its unordered batches after each reopening, and dropped one that seemed damaged.

## Fix
1. A process that has read its journal once never gives it up. The reopening fails, and is repeated.
2. It leaves a last segment that seems damaged as it is, and begins another.
3. An unordered batch that seems damaged is handed out from memory. The damage is named, and mended within a minute.

A start has no memory, and still takes garbage for damage. The other series [were mended later](garbage-in-the-other-series.md).

## Test
In the store's `own_copies.rs`: `garbage_that_is_read_during_a_reopening_costs_no_vote_and_no_batch`, which also cuts the power after each attempt, and `nor_does_garbage_that_is_read_just_after_it`.

## Cost
The validator is halted while the spell lasts. A last segment that is truly damaged stays on the disk, so `fsck` names it until it expires. No format changes.
