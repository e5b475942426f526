# A validator on a link that votes alone filled gave no receipts

## How it showed

One of 16 validators had 1 Mbps. Its transactions were in the log after 17 s, but their receipts came only when the cap was lifted, after 150 s.
An independent review found it.

## Cause

It kept up by fast-forwarding, and then found its own batches only by searching the skipped blocks. Those are downloads, which
get what votes and chunks leave of the link: almost nothing.

## Fix

When that search has waited for 2 s, the owner asks its peers for the slots of up to 16 such batches, on the control connection (O5). Each
answers with a proof of order and its own ack. f + 1 equal answers are a whole proof, which settles the batch and makes its receipts.
Whether a batch is *void* is still learned from the blocks alone.

## Test

`a_validator_that_has_skipped_the_block_of_its_batch_needs_no_download_for_the_receipt` among the simulator's stories, and `own_slots.rs` in `protocol`.

## Cost

Two new messages between validators, and one answer from each peer for each such batch. A peer's binary search is charged to the asker's budget.
