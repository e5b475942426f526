# Losses were forgotten, and `status` gave the cue too early

## How it showed

Operators replace the next disk once `status` names nothing to restore. It named nothing after a running log was cut back,
after an eviction or a thinning had deleted a damaged segment and the validator restarted, after `fsck --rebuild`, and
after a peer's request had met damage in the archive. Three such validators in turn lost a saved transaction, with no liar.
An independent review found it.

## Cause

There were five accounts of what was lost, and four were only in memory. One dropped what came after 1,024 runs. The note of lost
chunks was deleted by any commit, even one from before the loss. A validator repaired only what somebody had happened to read.

## Fix

There is one durable list, `losses/list`, which is saved before anything damaged is deleted. Too many runs are joined. Lost chunks
leave it only with the commit that withdraws the votes. Each new loss begins a search of all stores, and the cue waits for a pass
that finds nothing new. `fsck --rebuild` adds all that it finds. Plain `fsck` still writes nothing, as it has promised.

## Test

`store/tests/store/cue.rs` takes every file through every harm and way of meeting it. `forgotten.rs` has the single stories, with
`a_loss_that_an_eviction_finds_outlasts_a_crash` and `a_log_that_is_cut_back_while_it_runs_counts_as_slots_to_restore`.

## Cost

After any damage the cue waits for one or two passes, at up to 100 MB a second of each store on the disk and 20 MB of each section
of the archive. A file that stays unreadable withholds it. A start writes two more notes. `fsck --rebuild` shows no progress bar.
