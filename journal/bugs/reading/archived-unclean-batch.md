# A verified read stopped at an archived unclean batch

## How it showed

An independent review reasoned it, and the test below then showed it. While fewer than f + 1 validators download, a read with
proofs could not get past a liar's unclean batch that had moved to the archive. The operator's guide promises such reads however few download.

## Cause

A reader is shown an unclean batch by k of its chunks, or else by a checkpoint. The archive does not take those chunks, and a
checkpoint takes f + 1 validators that have downloaded the slot.

## Fix

Where no checkpoint can be had, no voter has been released either, so the chunks still exist. A validator now recalls them
while it waits for the checkpoint, and sends whichever it gets first (R8). Verdicts would end that search without the chunks, so it
passes over the first 8n of them. The archive is as small as before.

## Test

`an_archived_unclean_batch_is_proven_to_a_reader_though_nobody_else_downloads`, for an invalid and a mended batch. Two tests in
`node/tests/reading/storage.rs` show that liars' verdicts do not end the search, and that it does end if the chunks are gone.

## Cost

Up to 16 MB of memory for such chunks. They are fetched for one slot at a time.
