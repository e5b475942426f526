# A gateway paid twice after `--keep-hours` was raised

## How it showed

An independent check of clients' requests against the promises started a standby with 1 hour, and restarted it with 24. It answered 404 for a key of two hours before, and paid it again.

## The cause

Only an empty folder chose where its history began. No later start checked that choice.

## The fix

Every start compares the age of the history's beginning with the retention, and reads the chain again if it is too young. [The design](../../decisions/gateway/how-far-back-a-history-reaches.md) has the details.

## The test

`a_raised_retention_makes_every_copy_read_further_back`, and `a_folder_of_either_release_is_filled_again_only_if_it_begins_too_late`.
