# A second gateway on an outbox was slow to be refused

## How it showed

On a very busy machine, the check of the promises once waited 8 s in vain for a second gateway on one outbox to end. The lock had held. An independent
review then counted 606 syncs in such a refusal, which took 5.9 s where it should take 5.

## Cause

A gateway waits 5 s for its folder, since one that was just killed may still hold it. That was counted as 100 pauses, so every delay came on top.
And each try synced the folder and all above it before it asked for the lock.

## Fix

The wait ends by the clock, and a folder is synced only once it is locked.

## Test

`a_folder_that_another_holds_is_refused_without_waiting_for_a_sync` in `store/src/disk/durable.rs`.
