# `fsck` passed a disk whose newest blocks were gone

## How it showed
Two testers found it independently, on real processes. With the last segment of `blocks/` deleted, cut short or damaged at its end, `fsck` exited with 0 and called the file repaired, also with `--rebuild`.
A start did notice, so nothing was lost. But a backup with that damage passed for sound.

## Cause
Only gaps between the blocks that were held counted as missing. With none, a damaged segment was taken for one whose blocks had been fetched again.

## Fix
The blocks up to the newest that the journal has recorded must be there too. The journal is written after the blocks, so a power cut cannot put it ahead.

## Test
`so_is_the_end_of_the_blocks`, in the store's `fsck.rs`.

## Cost
None.

## What is left
A tester's sweep of every file also passed with `blocks/index` harmed or gone while it had only rows of the last segment, with a bit flipped in a file's marks, and with a segment gone that had no frames.
None of that loses anything. Those rows are synced only when their segment is full, so a power cut may leave them torn or gone, and must pass. Syncing them with each block
would narrow that to the last row, and cost every block a sync. That was not tried. `fsck_reports_a_damaged_index_that_has_only_rows_of_the_last_segment` is expected to fail.

The same goes for the last segment's part of `log/index` and `log/tree`, and for one mark of a file that is appended to or overwritten in place.

Bad marks in the notes that a start reads, and a last segment that is gone, [are now reported](fsck-and-harmless-damage.md). No power cut tears a mark of a closed segment, an object of the archive,
a file of `evidence/` or a folder's list in `spilled/` either. But a validator never writes those anew for a mark, so the report would outlast its cue. That was not built, and
`a_bad_mark_in_a_closed_segment_is_reported` is expected to fail. A closed segment of `log/` or `blocks/` that is harmed or gone while nothing is lacking looks just like one that was repaired, and is listed as such.

[Those marks are now reported too](fsck-passed-damaged-framing.md), and neither expected failure is left.
