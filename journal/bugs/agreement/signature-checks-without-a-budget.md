# Liars could fill the ordering thread with signature checks

## How it showed

At n = 40, owners that sent one true certificate after another for the same batch took an honest validator from 0.15 to 0.91 cores
in an independent review. Going through every other check found more that a peer could repeat: of 1,000 messages, all were verified.

## Cause

A check of a millisecond counted as two small requests, and the budget did not shrink as f grew. Certificates shown with a full cut,
the coin of a view that was left, repeated offers and conflicts had no budget at all. Each false coin share had all others verified again.

## Fix

True aggregates that bring nothing are charged to a budget of their sender's, of which f together get 160 a second (M5). A false
late coin gets its sender ignored. Offers beyond those that get a vote, and conflicts, count as requests. Late offers and known shares are not verified.

At first that could starve an honest proposer. A fence spoils the certificates that it shows for a voter who is a block ahead, and
it was charged for each if its first answer fell short. So its first proposal and full cut in a view are free, and the voter's second question names all that it needs.

## Test

`signature_checks.rs` in `protocol` counts the checks for each kind of message. `check_budget.rs` tests the sum for up to 1,000 validators.

## Cost

What comes while its sender is over the budget is dropped, and waits to be sent again. An honest peer has 32 checks in hand.
