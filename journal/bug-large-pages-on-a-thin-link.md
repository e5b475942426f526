# Large pages never arrived on a thin link

## How it showed
Anybody can send large payments to a topic. Its reader then stopped for good: Rust's at 1.2 Mbps, and Python's at 4 Mbps.

## Cause
With failover a whole page had 20 s at most, and each attempt began it anew.

## Fix
An attempt that runs out while the page still arrives, at 4 KB a second or more, counts against nobody, and the next is longer: by 30 s in
Rust (`client/src/page_timer.rs`), and by 20 s in Python.

## Test
`a_page_that_takes_longer_than_any_silence_may_last_arrives`, and `test_a_page_that_is_still_arriving_gets_more_time`.

## Cost
Liars that are asked one after another can each hold a reader for longer than the one before.
