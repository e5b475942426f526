# A former standby with fewer hours paid twice after its upgrade

## How it showed

An independent test of [the new rule for histories](../../decisions/gateway/how-far-back-a-history-reaches.md) let a gateway of 0.3.0 with 1 hour take over from one with 24. It was then upgraded, and paid a key of the first one again.

## The cause

What an old folder's chain had promised was taken from its last batch alone. That was its own, so it assumed only its own retention.

## The fix

The first start goes through every term in the folder. Any batch with keys that another gateway of 0.3.0 has signed promises 24 hours.

## The test

`a_writers_folder_of_the_last_release_keeps_the_promise_of_the_writer_before_it`.
