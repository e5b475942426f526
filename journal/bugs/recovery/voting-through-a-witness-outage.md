# Voting went on through an outage of the witness

**Found by** an independent test that held a record of clients' requests against the promises.

**How it showed.** A backup was taken while the witness was away, and put back when it had returned. It voted at once, and the log forked.

**Cause.** A failed write only raised an alarm, so the witness knew nothing of the later votes.

**Fix.** A failed write halts the validator like a failed sync. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `a_start_waits_for_its_witness_and_serves_meanwhile_and_a_later_outage_halts_the_validator`, and the story `backups_from_an_outage_of_the_witnesses_lack_nothing_that_has_left`.
