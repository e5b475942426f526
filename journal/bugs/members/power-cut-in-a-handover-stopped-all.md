# A power cut in a handover stopped the cluster for good

## How it showed
The promise check's `power-handovers` broke N48 with seed 7. All four validators lost power as they entered an epoch. Two then said that they had lost the handovers and waited for them, and the other two had no quorum.

## Cause
[An earlier fix](lost-proofs-revive-retired-keys.md) has a node wait for the proof of its newest block's epoch. But a commit syncs its blocks before the journal, which holds the proof. No validator had stored that yet, and those that waited could not sign it again.

## Fix
A validator does not wait if its journal is intact, and its newest block is just the first of the next epoch. It has not entered that epoch, and nothing has left it that says so. It trusts no more than one that was cut off a moment sooner.
A mirror still waits, since the validators that it follows have stored the proof.

## Test
`a_validator_whose_entry_into_an_epoch_was_cut_short_does_not_wait_for_the_proof`, on real processes.
