# A gateway stayed full after `--disk-mb` was lowered

## How it showed

An independent test of the gateway paid 12 MB in 120 keys, and restarted it with a limit of 10 MB. New keys got 429, whatever `--keep-hours` was.

## The cause

Only closed segments give up their batches, and only a new batch closed one. A full gateway signs none.

## The fix

A folder that is still full closes an open segment that is too large for its budget.

## The test

`a_limit_that_is_lowered_below_the_open_segment_leaves_room_for_new_keys`.
