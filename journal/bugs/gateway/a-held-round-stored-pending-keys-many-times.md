# On a slow disk, one journal entry held the pending payments hundreds of times

## How it showed

An independent test of the gateway's changes for speed, run by a model, woke a gateway after a failover on a disk whose syncs took 100 ms. Its 15 MB of pending payments became an entry of 3.3 GB, and as much memory. On a small volume that filled the disk. No release had this bug.

## Cause

A gateway stores its oldest keys again when they hold on to much of the journal. It judged that on each turn, by the journal's size, which changes only when a round ends.
Once [all turns during a sync made one round](../../decisions/gateway/a-driver-that-only-decides.md), each of them found the same waste, and stored another copy.

## Fix

The journal is not wasteful while it has keys that were taken again and are not yet written. That costs nothing.

## Test

`waste_is_ended_by_one_copy_of_the_pending_keys_however_many_turns_a_round_has` made 20,600 copies of ten keys before. Our first try, the random stories of `bounds.rs` with 20 turns a round, passed without the fix.

The same test left a lead that we did not follow: after that entry had filled the volume, a restart failed for lack of room, since opening does not cut off a torn tail.
