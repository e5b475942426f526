# Raising the retention changed a folder's receipts

## How it showed

An independent test of the gateway passed a charter, and then raised `--keep-hours`. All 20 retries got a true receipt, but with other acks than their first answer.

## The cause

A history that is too short is discarded, and its order proofs went with it.

## The fix

Their acks are moved to `former-acks/` first, and the new history takes them from there. That goes from the newest segment to the oldest, so it needs room for one segment only, and a crash merely cuts the history back.
To extend a history backwards would have kept them too, but its segments, its index and its ages all grow only at their ends.

## The test

`a_folder_that_is_filled_again_keeps_the_acks_of_its_receipts`.
