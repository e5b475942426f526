# `fsck` failed a sound leaver, and did not read `handovers`

## How it showed
An independent test replaced a validator by a charter, and stopped it once it was released. `fsck` reported lost chunks. [An earlier fix](../storage/fsck-and-a-loss-in-the-journal.md) had caused that.

## Cause
Whoever holds a seat whose keys change writes down that it owes all earlier shares. A leaver does so too, but never votes again, so its stores never take that on.

## Fix
`fsck` passes over that record up to the first block after the node has left. Not writing the record would have left the folders of earlier leavers failing.

It also verifies each proof in `handovers`, and `--rebuild` writes the file anew from the journal. A crash can leave the file short or missing, so that counts only if nothing else proves the newest block's epoch.

## Test
`fsck_passes_a_sound_leaver_and_checks_its_copy_of_the_handover_proofs`, on real processes.
