# A spare cut the writer off, and could not pay

## How it showed

An independent test of [the new rule for histories](../../decisions/gateway/how-far-back-a-history-reaches.md) started a spare on an empty folder, for an account whose chain was larger than `--disk-mb`. It filled up and answered 503. A restart with `--stolen-since`, which its message advised, did not help.

## The cause

Our own fix counted none of the earlier key's times, so the folder read from the first batch and could forget nothing. The flag did not date stored keys anew. It also had no effect on the 512 batches before the spare's takeover, which were all judged by that slot.

## The fix

Those times were counted as far as the log's agreed time bore them out. That part [paid twice, and was undone](stale-block-time-paid-twice.md). A walk proves the first slot below `--stolen-since`, and believes the times from there on. A folder that is over half full of keys is read again when that flag rises.

## The test

`an_earlier_keys_times_are_believed_as_far_as_the_logs_time_bears_them_out`, and `a_spare_that_has_filled_its_folder_goes_on_once_it_is_told_when_the_theft_was`.
