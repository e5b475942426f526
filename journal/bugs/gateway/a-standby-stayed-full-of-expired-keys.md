# A standby that had been off stayed full of expired keys

**Found by** an independent test of paying, run by a model, on real processes of 0.4.0.

## How it showed

A standby with the writer's `--disk-mb` missed 70 s of a retention of 110 s. It was then full for 20 s
and paid nothing, although the writer had never refused, and an empty folder was never full.

## Cause

A batch that is read late gave all earlier keys its own age, if that was greater. So those had the
longer of their age at the stop and the missed time, and not the sum.

## Fix

The obvious fix adds the missed time to the earlier dates, and can pay twice. A standby that ran while
it was cut off has counted that time already, and the beats go on while no gateway of the account runs.

Instead each segment keeps the sum of its batches' `elapsed`. A new batch passes its age back along the
chain with those sums, leaving out whole segments until over 32 batches lie behind a key. That is at
most what an empty folder would find. A key has the greater of that age and the one by the folder's own
clock. Segments of an earlier release have no sums, and so age as before.

It costs up to 12 bytes a segment in the label, and one pass over the segments for each batch.

## Tests

`a_standby_that_was_off_forgets_what_the_writer_could_and_takes_over_at_once`, and
`a_standby_that_ran_without_a_link_does_not_count_that_time_twice` against the obvious fix. Both are in
`crates/gateway/tests/folder/ages.rs`.
