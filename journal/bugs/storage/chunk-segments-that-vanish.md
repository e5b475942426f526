# Segments of the chunk store vanished without a trace

## How it showed

No loss was counted when all segments were gone and the manifest was there, when the two newest were gone and `fsck --rebuild`
ran, or when the reopening after a failed write cut off a damaged segment. The test that walks every file through every harm
then showed a fourth way: a segment that is put back to an earlier content.
An independent review found it.

## Cause

A manifest whose last segments were gone was ignored in silence, and then replaced. Only a first opening looked for a lost end.
An old copy of a segment is flawless by itself. The mark of a closed segment was never synced.

## Fix

An ignored manifest is damage. Every opening lists a lost end or manifest durably before it mends either. The journal keeps the
size of each segment, and an opening compares them. Closing a segment syncs its mark.

## Test

In `store/tests/store/forgotten.rs`: `a_chunk_store_with_a_manifest_and_no_segments_has_lost_chunks`, the two tests after it, and
`a_file_of_the_chunk_store_that_is_put_back_has_lost_chunks`.

## Cost

One more sync for each segment, and a few bytes in each group of the journal, where the earlier release overlooks them. A lost
manifest of the chunk store costs a restoration (K6) even after `fsck --rebuild`, since nothing else says which segments there were.
