# Saving stayed stopped after the buckets were back

## How it showed
An independent test of the storage let the buckets of four validators fail until their chunk stores were full, with transactions of 700 KB. In the 131 s after the outage no pack was put, and nothing was saved.

## Cause
If a put failed, an eviction copied the chunks instead, provided that they filled at most three quarters of a segment. Large chunks leave every segment that empty, so each was copied and none freed room.
After a round of such evictions the store waits for a new block, which full stores prevent.

## Fix
Copying stands in for a failed put only if it frees a quarter of what the segment really holds. Otherwise the eviction fails, and is repeated like any other. So a failed put never counts as a fruitless eviction.
Merely not counting those rounds would have had the store copy itself without pause throughout an outage.

## Test
`a_full_chunk_store_empties_whatever_the_size_of_its_chunks`, in the store's `outages.rs`.
