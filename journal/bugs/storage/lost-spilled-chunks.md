# Damage among spilled chunks was never restored

## How it showed

Three of four validators that only vote had their spilled chunks damaged in turn. Each said that it was restored, and
saved transactions could then no longer be read. In the simulator one gave 18 of its 189 chunks, with nothing to restore.
An independent review found it.

## Cause

A validator does not vote for every batch, so a chunk that the archive had lost looked like one that it never had.
Only `fsck` read the list of spilled objects, which ended at 4,096. Nothing scrubbed the archive.

## Fix

`spilled/` now names every object, in a note for each folder of the archive. A name has a checksum of the object's slots.
If the slots that can be read do not give that name, those that it lacks go on the [list of losses](forgotten-losses.md),
until they are released or are clean in the whole log. A validator that only votes downloads the log that far.
Both a peer's request and the scrub check this, and the scrub now repeats and reads the archive.

## Test

Simulator: `damage_among_spilled_chunks_is_restored_once_it_has_been_read`, and the story after it. Real processes:
`validators_that_only_vote_restore_spilled_chunks_that_they_lose_in_turn`, whose load runs with one validator away, so
that the other three are sure to hold every chunk. Old folders: `store/tests/store/upgrade.rs`.

## Cost

The scrub reads each section of the archive at 2 MB a second for an eleventh of the time, and for more once a pass takes
hours. A bucket charges for that. One lost chunk costs a validator that only votes a download of the log up to that slot.
