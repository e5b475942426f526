# Receipts changed after `batches/` was deleted

## How it showed

An independent test of the gateway deleted that folder, and made more payments of the same size. All earlier keys then got receipts with other acks.

## The cause

The new batches lay at the offsets of the lost ones. Their bytes gave no page proofs, which was taken for a thief's mended batch, whose receipt is fetched at each request.

## The fix

Stored bytes that give no page proofs count as missing. The batch is fetched, and the stored order proof is used with it.

## The test

`a_batch_in_the_place_of_a_lost_one_changes_no_receipt`.
