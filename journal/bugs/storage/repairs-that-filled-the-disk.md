# Repairs of a lost archive filled the disk

## How it showed

An independent review started a validator with an empty archive that refused writes, as a new bucket does with
credentials that may only read. In the simulator, its whole log grew to 54 MB under a budget of 4 MB: that was all the log there was.
A real log can be many times the disk. That would fill, and the validator would stop voting until the archive worked.

## Cause

Only appends waited for room in the budget, and repairs did not. That did little harm while a repair was of a few damaged slots. Since an archive that
is new or emptied counts as lost (S9), every slot that was ever thinned is repaired: it is written to the disk, and thinned from there.
An archive that is merely slower than the download falls behind in the same way.

## Fix

No repair begins while the log is at its budget (R8). Readers recall damaged slots too, and must still be served. What is recalled
for them is not written once the log is 32 MiB over its budget. That margin lets the repairs that are under way end.
By now only a search for evidence needs that limit, since [other reads repair nothing](repairs-in-overlapping-packs.md#readers-here-and-there).

## Test

`repairs_wait_for_an_archive_that_takes_nothing_and_do_not_fill_the_disk`, which failed with either half of the fix taken out.

## Cost

While the log is at its budget and the archive takes nothing, damage is not repaired, and so the cue waits.
