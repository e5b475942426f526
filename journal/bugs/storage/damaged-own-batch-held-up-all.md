# One damaged file in `own/` held up every submission and current read

## How it showed
[An independent test](../agreement/silent-wait-for-the-retry-cache.md) flipped a bit of an ordered batch in `own/`, while the peers had thinned that slot and their buckets were down. The validator took nothing until they were back.

## Cause
Without the batch, any submission might be a retry of it, and would be saved twice. Barriers waited only because the same task serves them.

## Fix
The store appends a CRC-32 of each accepted transaction to a file in `sums/`. The task starts at once with the batches that it can read, and fetches the others meanwhile. Only a submission whose checksum is among theirs waits, with all that follows it on its stream.

The invariant is that a submission goes ahead only if it is surely in no missing batch. A false match only waits, and a frame of sums names its batch's root and has a checksum of its own. So the files need no sync.
If the sums of a missing batch are lost too, or an earlier release wrote that batch, all submissions wait as before.

| option | why not |
| --- | --- |
| Give up after a time | It saves a retry twice. |
| Go by the length and count in the batch's header | That rules out few real transactions. |
| Put the sums in the journal | It would grow by megabytes, and is rewritten at every start. |

## Test
`a_damaged_own_batch_holds_up_no_submission_while_the_archives_of_the_peers_are_down`, which was an expected failure. It now also sends the retry, and that gets its first position.

## Cost
One more write for each own batch, without a sync, and 5 bytes for each plain transaction. Earlier releases pass over the folder.
