# One stream's group took the room that is kept for modest applications

## How it showed

The first run of the promise case `overload`, whose gateway has `--pending-mb 4`. One application streamed far more than the log took. Another had one payment under way at a time, and got 429 eighteen times in 90 s.

## Cause

A gateway takes a group of requests while it is within `--pending-mb`, so the last group goes beyond that limit. A stream's requests are gathered into groups of about 1,000 payments, which take 500 KB.
The reserve for modest applications is a sixteenth of the limit, here 250 KB, and it began at the limit. So the greedy application's last group filled it.
The default reserve of 8 MB is larger than any group, which is why no earlier test saw this.

## Fix

An application that would still hold at most half of the reserve is also served while the total stays within the limit, the reserve and 4 MiB. The documented bound already allowed for one request more.

Two other ways were considered and not built. To refuse a group that does not fit would let a stream of small groups starve one of large groups.
To remember by how much the last group went beyond the limit fails after a restart, when the gateway no longer knows whose pending payments it has.

## Test

`one_large_group_does_not_use_up_the_reserve_of_the_others` in `crates/gateway/src/queue.rs`, and the case `overload`, which passed with the same seed and load.
