# A lost or unreadable copy of the handovers stopped the cluster

## How it showed
Two independent tests restarted all validators after a change of seats. In one, reads failed for the first 3 s. In the other, `data/handovers` was deleted. All validators then asked each other for ever for proofs that were on their disks.
A third flipped a bit in that file at a mirror. It went back to epoch 0 on its blocks of epoch 3, and appended a fork by retired keys to its log.

## Cause
Any failed read passed for an empty file, and the journal, which has the proofs too, was opened only once the node knew its epoch. A mirror has no such journal, and nothing compared its epoch with its blocks.

## Fix
A start takes the proofs from the journal and the copy before it waits for anything, and repeats a failed read. Commands name the error.
A node whose newest block is of a later epoch than it can prove does nothing until it has those proofs again. It then holds them against the first block of each epoch, and exits if retired keys have forged one.

## Test
`the_log_goes_on_when_all_validators_lose_their_copies_of_the_proofs_after_a_new_coin` and `a_mirror_that_has_lost_its_proofs_waits_for_those_of_its_blocks`.
