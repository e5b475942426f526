# A bucket lacked proofs or batches, and nothing said so

**Found by** the mirror's author as a known issue, and by independent tests of storage and of recorded histories, run by a model.

**How it showed.** A mirror that had been down for 4,730 blocks was ready, with a clean status, while an offline read gave 330 of
7,715 transactions. A mirror whose bucket was full named that in 5% of all looks.

**Cause.** What was still to be put lived in three places in memory, which neither `status` nor `fsck` read. The alarm
of a full bucket ended with any small put.

**Fix.** All of it is [a gap on the list of losses](../../decisions/storage/one-list-of-gaps.md), which `status` names until it
is filled, and on which `fsck` fails. The probe no longer ends the alarm while gaps or restored shares wait for a put.

**Cost.** `fsck` now fails on a mirror that is stopped before it has caught up with its proofs. That costs no search.

**Tests.** `a_mirrors_status_says_how_many_slots_still_lack_their_proofs`, `slots_whose_upload_hangs_become_a_gap` and
`a_gap_is_shown_and_fails_fsck_across_restarts_until_the_bucket_takes_puts_again`.
