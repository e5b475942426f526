# A lost archive was never noticed, and the runbook abandoned one

## How it showed

An independent review started three of four validators with an empty archive, one after the other. Each said at once that it had
nothing to restore, and afterwards a saved transaction could be read nowhere. Following the runbook for a full disk did the same:
"give the archive a bucket" left `data/archive` behind without a word.

## Cause

An empty archive was taken for a new one, whatever the disk had thinned or spilled, and nothing ever read it.

## Fix

After each start the archive is listed, and held against the index of the log and the catalogue of spilled packs (S9). What it lacks
goes on the list of losses, and the cue waits for the end of that round. It goes by content and not by a name or a counter, so it also finds
a copy that is incomplete, and needs nothing that older folders lack. The scrub finds damage inside a pack.
A validator with a bucket refuses to start while `data/archive` holds packs, and the runbook now has the steps to move them.
Another validator's packs can have the same names. So where the object `owner` is gone, the chunks in the oldest packs are verified
before the archive is used, and another's is refused.

## Test

`store/tests/store/survey.rs` has missing, emptied, older, incomplete and swapped archives, of thinned and of spilled chunks, at a start
and while running. `sim/tests/stories/lost_archives.rs` loses three in turn, and `store/tests/store/owner.rs` has packs without their `owner`.

## Cost

After a start the cue waits for one listing and one read of `owner` for each 10,000 archived slots. Later there are up to six listings every 10 s.
A validator whose archive is down no longer gives the cue.
