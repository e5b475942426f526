# The unordered chunks of a removed seat stayed for ever

## How it showed
In an independent test a liar filled its lane, and its seat was removed. Its 1.3 MB of chunks were still in the chunk stores after 150 MB of log and three restarts.

## Cause
A block without the lane passed for one whose lane had yet to reach the batch.

## Fix
Eviction uses `FullBlock::tip`, by which a missing lane stands at the start of its epoch. That is past every batch of earlier epochs, and before any of a seat that is added later.

## Test
`the_unordered_chunks_of_a_removed_lane_are_deleted`, in the store's `chunks.rs`.
