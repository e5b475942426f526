# One liar slowed backfilling to a block a second

## How it showed

In an independent review, a validator took 1,437 simulated seconds to fetch 1,500 blocks beside one liar, and 183 ms without.
After a lost disk, the gap is the whole log.

## Cause

One true block was a good answer, and began the search afresh. The next request went to whoever begins an answer soonest. That
was the same liar, which began each at once and ended it just in time.

## Fix

Only a peer that gave all the blocks that fit is asked again before all others have been (rule R7). Padding does not count:
an answer with decisions, which no hash covers, is not full. So a liar that keeps the search must give 256 KB of true blocks
for each second that it takes.

## Test

`node/tests/reading/slow_sources.rs`
