# The witness trailed by a second

**Found by** an independent test that held a record of clients' requests against the promises.

**How it showed.** A backup from the last second before a kill voted at once beside a sound witness, and the log forked.

**Cause.** The note was written once a second, after the votes had left.

**Fix.** The commit thread writes the note before it releases a group. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** The story `an_old_disk_that_nobody_can_expose_does_not_fork_the_log_beside_f_liars` takes the backup at every other millisecond of a payment.
