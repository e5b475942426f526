# After an old manifest and a failed write, a validator erased its own log

## How it showed
A tester found it, on real processes. At each validator in turn an older `log/manifest` was put back while it ran, and its disk was full for a second. Each gave the cue.
Three transactions later all four had emptied a segment of the log, and 39 saved slots were gone everywhere. With an older `blocks/manifest`, no start would have found the later blocks.
It came with [the fix for garbage in a reopening](garbage-in-the-other-series.md), and was in no release.

The tester also saw `blocks/` gain 4 empty segments a second while a validator that had lost its newest blocks was halted, and about 10 while all its reads returned garbage.

## Cause
A reopening believed any flawless manifest, but took the length of the log from memory. So nothing was listed as lost, and the next roll began a segment in the place of one that was in use.

Indexing the blocks anew, and finding the last segment damaged, each began a new segment even if the last was empty.

## Fix
- A process that has had a series open believes only the manifest that it knows, or the one whose save failed. In place of any other it writes the known one.
  If the last segment of that is gone, the manifest counts as lost, and is made from the segments.
- A manifest also counts as lost, even at a start, if the segment after its last has frames. A roll that was cut short leaves none.
- Either is named as damage and begins a search, since other files may have been put back too.
- A roll fails rather than overwrite frames. The next opening takes them in. Only if it cannot even measure the file does it go on, so that failed reads halt nobody.
- Neither indexing the blocks anew nor the scrub closes an empty segment.

## Test
The store's `old_manifests.rs`, and `reopenings_that_read_only_garbage_leave_no_pile_of_empty_segments` in `garbage.rs`.

## Cost
Each roll and each opening measures one more file. A start with an old manifest reads all segments of that series. No format changes.
