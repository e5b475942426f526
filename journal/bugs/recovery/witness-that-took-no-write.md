# A validator whose witness took no write said that it voted

**Found by** an independent test of the operator's tools, with a real Prometheus.

**How it showed.** A bucket that was the witness answered reads, and its puts hung. The validator sent no vote for three minutes. It said `voting` for 10 s of every 32, so no alert lasted long enough to page.

**Cause.** After a failed write the validator reads its witness, and begins a new incarnation. That read cleared the failure, and the next write counted as hung only after 10 s.

**Fix.** Only a write that works ends the halt that a failed write began. A validator that must first ask for its horizon shows `recovering` meanwhile, since it has nothing to write yet.
We did not lengthen the 5 s in which a new halt counts as a relapse: that would have been one more time to keep in step with the bucket's timeouts.

**What it costs.** A validator that hears no quorum makes no write, so it still says `halted` though its witness may be back.

A second independent test found that a leaver then stayed halted for good, since it never writes again. Its failed write is now forgotten.

**Tests.** `a_validator_stays_halted_until_its_witness_has_taken_a_write` and `a_leaver_whose_last_write_to_its_witness_failed_does_not_stay_halted`.
