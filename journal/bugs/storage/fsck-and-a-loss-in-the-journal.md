# `fsck` passed a validator that had lost all its chunks

## How it showed
An independent test deleted `chunks/`, started the validator without a quorum, and stopped it. `fsck` then exited with 0, though nothing was restored.

## Cause
A start moves such a loss from the list of losses into a safety record, and the shares come back on the list only once the validator votes. `fsck` read no record.

## Fix
The store's inspection hands over the records, and the command asks the protocol whether they show a recovery or a restoration that the list lacks.

## Test
`fsck_still_misses_lost_chunks_after_a_start_that_could_not_restore_them`, on real processes.
