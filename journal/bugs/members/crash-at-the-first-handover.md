# A crash of all validators at the first handover stopped the cluster for good

## Who found it
An independent test of the core, run by a model, which killed all validators during handovers.

## How it showed
Four validators were killed as the first charter took effect. They started again on their own disks, and stayed `starting` through any number of restarts. The same crash at a later handover did no harm.

## Cause
A commit syncs its blocks before the journal. So a crash can leave the first block of epoch 1 without its proof, and the validator must sign that again in epoch 0. A start allowed for that.
But it skipped the pinning of the founders' payers (M8) if its newest block was of a later epoch. Without its pin the mesh drops every ordering message of epoch 0, so nobody could sign.

## Fix
The pinning runs whenever the known epoch is 0. The table of accounts that it checks is the same in that block. It cost nothing.

## Test
`a_validator_that_has_the_first_block_of_epoch_1_votes_in_epoch_0_while_nobody_has_the_proof`. The earlier test of this crash had peers with the proof, which ended the wait.
