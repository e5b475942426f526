# A backup went unnoticed after a short run on an empty disk

## How it showed

A validator was started on an empty disk, stopped once it had its horizon, and given a backup. It voted at once with that old
disk, although every peer showed it a stamp that the disk did not list.
An independent review found it.

## Cause

Before its first block, the validator sent stamps that named block 0, and they replaced the older ones at every peer. A backup
that had ever been fenced took them for stamps from before its fence, which are ignored.

## Fix

A stamp names the head or the horizon less W, whichever is higher. No head that the validator has lost can have been higher than that.
The horizon itself would be too high: a later recovery may find a lower one, and a liar could then use the stamp to force a third.

## Test

`an_old_disk_is_noticed_though_the_validator_has_run_on_an_empty_one_in_between`, among the simulator's stories.
