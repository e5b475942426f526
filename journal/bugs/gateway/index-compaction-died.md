# A nearly full disk ended the compaction of a gateway's index for good

## How it showed

A tester found it on real processes. Another file left 1.3 MB free for six seconds, and no write of the outbox failed. From then on `index/` gained a table with each segment, and dropped no forgotten key.
At segment 96 the disk was full. The gateway said 503 for good, also of known keys, and a restart failed. No key was paid twice.

## Cause

fjall's one worker ends at its first error. Neither a lookup nor an ingestion reports that, so nothing opened the index again. Nor does an ingestion wait for compaction, though the list of tables counts the runs of a level in one byte.

## Fix

- After each segment the index asks whether the worker lives. If not, the outbox halts, and its next opening starts a new one.
- Unmerged runs are bounded: one for every second segment, at least 8 and at most 128. At that bound, at an opening or after a segment, the outbox merges them itself.
  If that fails, the index is deleted and made anew from `settled/`, which frees what forgotten keys took.
- An opening that finds no room for its records deletes what a failed compaction has left, and an index with 8 runs or more, and tries again. So an outbox that an earlier release has filled starts too.

An index that an earlier release left [with over 255 runs](index-with-over-255-runs.md) is made anew.

## Test

`an_outbox_whose_index_is_no_longer_compacted_halts_and_goes_on_when_it_is_opened_again`, `an_opening_on_a_full_disk_gives_up_a_pile_of_tables_but_no_compact_index` and `a_pile_of_tables_that_cannot_be_compacted_is_given_up`.
`a_pile_of_more_than_255_tables_makes_no_key_unknown` passed before the fix too. In the tester's case the gateway now halts once, and its index stays at 12 to 16 MB.

## Cost

A failed compaction costs a halt of a second. While the outbox merges a pile, payments wait. If compaction fails until there is a pile, all of `settled/` is read again.
