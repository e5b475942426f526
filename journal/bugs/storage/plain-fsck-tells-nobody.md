# What a plain `fsck` has found was not known to the validator

## How it showed
A plain `fsck` finds an old slot damaged, and the operator starts the validator without the `--rebuild` that the remedy asks for. The validator
then gave the cue until its scrub reached that slot.
An independent review found it.

## Cause
A plain `fsck` promises to write nothing. So the disk is the same, bit for bit, whether or not it has run.

## Fix
Every start withholds the cue until the first pass of the scrub has read everything. What it could not read is [tried again](pass-that-never-ends.md). The only other way is
to have `fsck` write, which breaks its promise. At first we argued that this way breaks G10. It does not: a validator votes and serves during the pass, and no promise gives the cue a deadline.

A whole search after each start would end ten times sooner, but take 160 Mbps from the bucket for days on a large log. So the pass has that pace for a minute only.
`status` tells it from a known loss, and it raises no alert.

That pass was later [bounded](../../decisions/storage/a-start-that-does-not-reread.md), and `fsck` now leaves a note.

## Test
`a_start_after_a_plain_fsck_gives_no_cue_…` and the two tests after it in `store/tests/store/fsck.rs`, and `after_a_plain_fsck_alone_…` with real processes.

## Cost
The cue comes late after every start: by arithmetic, beyond the first minute, 28 hours for each TB on the disk and 6 days for each TB in the archive. A validator that restarts more often than
that stays in its first pass, and a planned replacement of another's disk waits for it. `Status` has one more field.
