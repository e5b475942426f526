# A file that was deleted during a start ended it

## How it showed

An independent review deleted files from the data folder of a real validator just as it started. In two runs of four it exited with "cannot sync".

## Cause

A start lists all files and then [syncs each](unsynced-folders.md). One that was gone in between was an error, though a moment sooner or later it is a loss that the validator restores.

## Fix

The walk passes over a file or folder that is gone. The stores miss it when they are opened.

## Test

`what_is_deleted_during_the_walk_is_passed_over_and_the_rest_is_synced` failed before.

## Cost

None.
