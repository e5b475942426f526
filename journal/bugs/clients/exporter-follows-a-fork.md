# An exporter followed a fork of the log

## How it showed

A test put all validators back on their founding folders, witnesses included, beside a table with 20 rows. `export` exited with 0, although the validators no longer had those rows.

## Cause

The table kept only a slot number, and each page was verified by itself. Nothing tied a new page to the earlier ones.

## Fix

The position row keeps a *landmark*: the last slot that was read, with the hash of its block. All pages of one request come from one running node. So whenever another request takes over, and every 10 s on an idle log,
`ForkWatch` has that slot proven again. Another hash, or a new barrier at or before that slot, ends the exporter with an error before it writes.

Fetching the landmark beside the read would have left the reader alone, but a fork between the two calls would go unseen. Checking every page would cost a round trip for each.

A page that rests on a checkpoint names no block, so its landmark is the slot's header. That misses a fork which has put the very same batch into that slot. A table of an earlier release has no landmark until its next write.
The new column needs the table's owner once.

## Test

`an_exporter_ends_rather_than_add_the_rows_of_a_fork` in `cli/tests/cluster/export/forks.rs`.
