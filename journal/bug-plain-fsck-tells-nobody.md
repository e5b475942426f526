# What a plain `fsck` has found is not known to the validator (open)

## How it showed

A plain `fsck` finds an old slot damaged, and the operator starts the validator without the `--rebuild` that the remedy asks for. The validator
then gives the cue until its scrub reaches that slot. The loss is not forgotten, and with `--rebuild` there is no such cue.
The runbook's test also showed that `fsck --rebuild` ended by asking for `--rebuild` again.

## Cause

A plain `fsck` promises to write nothing. So the disk is the same, bit for bit, whether or not it has run.

## Fix

Each run now prints its own next step, and the plain one says what skipping it costs. The cue itself could be mended only by breaking that promise, or by withholding
it after **every** start until all is read. By arithmetic, at 128 validators, that is an hour for each day of thinned log, with 160 Mbps from the bucket, and a
validator that restarts more often would never give the cue. That seemed worse than the bug.

## Test

The last three tests of `store/tests/store/fsck.rs`, of which the last is expected to fail, and `after_the_remedy_that_fsck_prints_…` with real processes.
