# A rebuild hid one loss and caused another

## How it showed

`fsck --rebuild` exited with 0 when all of `log/` was gone. And with one bad sector in a segment of the blocks, 197 of 200 blocks
could be read before a rebuild, and 114 after it.
An independent review found it.

## Cause

`fsck` did not compare the log with the length that the journal knows. A rebuild took only the blocks that a scan finds, and a scan
cannot get past a frame that has lost both its heads.

## Fix

`fsck` reports the slots between the end of the log and its known length as damaged. A rebuild also keeps each block that the
manifest names and whose row still leads to a good frame.

## Test

`fsck_does_not_pass_a_log_that_is_shorter_than_the_journal_says` and `a_rebuild_keeps_the_blocks_that_could_be_read_before_it`,
in `store/tests/store/forgotten.rs`.
