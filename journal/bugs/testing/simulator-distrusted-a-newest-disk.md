# The simulator distrusted a newest disk that came back after a wipe

**Found by** seed 49 of the histories with handovers, after the audit of old disks was made stricter.

**How it showed.** A validator was wiped, and was then given a backup. It voted in an instance that it had spoken in, and the audit called that speaking of what it had forgotten.

**Cause.** The audit used to forgive a roll-back that nobody noticed, and forgot all that the validator had signed. Beside a witness it now forgives nothing. But it also kept the mark that the wipe had left,
although the witness showed that the backup lacked no promise.

**Fix.** That mark is cleared when a witness vouches for the disk. Everything that the validator has signed still binds it.

**Test.** `histories_with_handovers_keep_every_promise`, with the same seeds.
