# The journal stayed unmended after a failed write, a failed read, or behind a slow bucket

## How it showed

A tester found three gaps in [the mending from memory](journal-that-nobody-read.md), on real processes. In each, two of four validators
kept a journal that no start could use, and a restart halted the log for good.

1. Their disks were full for a second, just as they met the damage. While the log was idle they never tried again.
2. The bad sector answered `EIO`, not zeros. They gave the cue, and after a failed write they stayed `halted`.
3. Their buckets took 2 s for a request. They gave the cue, and had not read the journal after three minutes.

## Cause

1. A failed write throws the writer away. Only the reopening after a failed *commit* made a new one for the journal.
2. A failed read ended the mending, and the reopening too, which needs nothing of what it reads there.
3. The minute was counted in steps of the thread that waits for the archive.

## Fix

1. The mending makes a writer from memory, unless a commit has been refused since the last reopening: a later one might rest on that.
   A look that fails is repeated at growing intervals, and the cue is withheld until one has read everything.
2. After `EIO` or `EBADMSG` twice, the journal, a note or an unordered own batch is written anew, and a last segment is closed. A reopening does so for the journal, the manifests
   and the own batches. That loses nothing if the error was a passing one, so it is not called damage and begins no search. No other error causes a write.
3. It is a third kind of maintenance, with its own thread.

A segment of the chunks, the blocks or the log is not in memory. A start or a reopening that needs an unreadable one still waits for the operator.

## Test

In `store/tests/store/start_files.rs`: `a_mending_that_fails_is_tried_again_though_nothing_is_committed`,
`what_lies_in_a_sector_that_cannot_be_read_is_written_anew_whenever_the_power_is_cut` and `the_journal_is_mended_within_a_minute_however_slow_the_archive_is`.
Two more hold the limits: no commit follows a refused one, and a spell in which all reads fail is no damage and fills no disk. [One in which only some do could](../storage/copies-of-unreadable-batches.md).

## Cost

One thread. If a look meets failed reads, the cue is withheld until up to 7 s after they end. No format changes.
