# A power cut undid steps of the ceremony

## How it showed

After `found finish` had reported success, a power cut left `node.toml` and `cluster.toml` empty or gone. The step could not be taken again, since `node.key` was there.
After `check`, a cut made `finish` tell everybody to start again.
An independent review found it.

## Cause

The files were written in place and never synced, and neither were their folders. An empty `founding.approved` passed for a missed step.

## Fix

Every file is written beside its place, synced and renamed, and the folders above it are synced. `finish` writes the cluster file, the genesis record, the key and
`node.toml`, in that order, and goes on from wherever it was stopped. It writes no genesis record once the key is there, so a lost disk cannot pass for a new validator.
A cut while the genesis record is being written can leave a data folder without one. `fsck` then calls it lost, and the validator starts by recovering.
A damaged `founding.approved` is named, with the remedy.

## Test

`a_finish_that_was_cut_short_goes_on_and_gives_no_second_genesis` and `a_damaged_record_of_approvals_is_not_taken_for_a_missed_step` in `ceremony/src/steps/tests.rs`.
The syncs are tested in `store/src/disk/durable.rs`.
