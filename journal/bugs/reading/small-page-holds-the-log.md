# A small page kept the log that it had passed in memory

## How it showed

An independent stress test put 400 small payments among 240 MB of plain transactions. Six reads of those payments took a gateway from 28 MB to 1.5 GB.

## Cause

Each entry was a slice of the validator's whole message, while the gateway and the exporter counted only the entry's own bytes.

## Fix

The reader gives each entry its own copy. The same six reads now peak at 81 MB. Copying only from sparse pages would save an allocation for each entry, but a liar can pad a message with fields that the reader never sees.

## Test

`a_small_entry_does_not_keep_the_large_batch_around_it_in_memory` in `cli/tests/cluster/readers/gateway_limits.rs`.
