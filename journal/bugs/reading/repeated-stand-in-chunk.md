# One liar could hold up a reader by giving the same chunk for ever

## How it showed

An independent review of stand-ins, before they were released, had a reader's nearest peer answer every request with one true chunk
that the reader had already. The reader stayed at that slot, though five honest peers had their chunks.

## Cause

A peer that gives another's chunk is asked again in the same round, because it has the whole batch. That was safe while the
reader named the chunk. The chunk of a stand-in names its own owner, and was taken in answer to any request.

## Fix

Such a chunk counts only in answer to a request for a stand-in, of which a peer gets at most k in a row. Nothing else counts in
answer to that request (R6).

## Test

`a_liar_that_gives_the_same_true_chunk_again_and_again_does_not_hold_up_the_reader` in `node/tests/reading/stand_ins.rs`.
