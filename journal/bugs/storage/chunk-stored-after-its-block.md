# A chunk that was stored after its block was taken for void

## How it showed

One of 3,000 histories with a damaged validator failed at another one, whose disk had only had power cuts: it had dropped a chunk
that it voted for, of an ordered batch (rule S1).
The simulator found it.

## Cause

A commit that failed had left a block on the disk of which the orderer knew nothing. The orderer then voted for a batch of that block.
The store looked for the chunk's fate only in later blocks, found its lane past it, and deleted it as void. No saved data was at risk,
since the batch had been ordered without this vote.

## Fix

Before an eviction takes a chunk for void, it looks back through the blocks whose tip had already reached it.

## Test

`a_chunk_that_is_stored_after_the_block_that_orders_it_is_kept`, in `store/tests/store/chunks.rs`
