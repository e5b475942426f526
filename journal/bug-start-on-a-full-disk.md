# A start needs room that it cannot make (open)

## How it showed

An independent review reasoned it, and the test below shows it. On a disk with no room at all, a validator that was given a budget for its
log and a bucket cannot start, and so never thins. The runbook forbids deleting files.

## Cause

A start writes its journal, and perhaps the last segment of each series, to new files before it deletes anything.

## Fix

None yet. The validator would have to keep a reserve, and give it up for such a start. Meanwhile it says that it needs room, loses
nothing, and goes on once there are 50 MB. Moving `data/archive` to a bucket usually frees that much.

## Test

`a_validator_on_a_full_disk_starts_so_that_it_can_thin_its_log`, which is expected to fail.
