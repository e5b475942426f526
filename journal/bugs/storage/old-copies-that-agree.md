# Old copies of several files hid a loss from each other

## How it showed

An independent review put `spilled/` and the archive back from one backup. The validator had lost every chunk that it had spilled
since, and `fsck` and `status` found nothing. It also put all of `log/` back after a download in an idle cluster, with the same result.

## Cause

An old catalogue agrees with an old archive. The journal learns the length of the log only with a commit, and an idle cluster has none.

## Fix

Each addition to the catalogue makes a new edition. Its index knows the edition of each note, and the manifest of the chunks, which
every eviction writes anyway, knows that of the index. An old edition is a loss of chunks (K6).
A second review found that an eviction which had failed between the note and the index made no new edition when it was tried again. Now it does.

The list of losses learns the log's length with each append, durably, before the new slots are visible. A first fix left that to
maintenance, and so missed what was retrieved in the last 0.2 s before a stop.

## Test

`a_catalogue_that_is_put_back_does_not_hide_what_the_archive_has_lost` and the test after it in `store/tests/store/cue.rs`, and the two tests
`a_log_that_is_put_back_is_missed_though_…` in `forgotten.rs`, with the one after them, which stops it at every write.

## Cost

One more note is written for each spilled pack, and for each append to the whole log. On a busy ext4, appending 100 KB took 2.7 ms at the median, and 1.0 ms before.
The manifest of the chunks ends with one more number, which the earlier release overlooks.
