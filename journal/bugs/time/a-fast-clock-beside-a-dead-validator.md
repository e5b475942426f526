# One fast clock after a boot stopped the log beside a dead validator

**Found by** an independent test of the rules on clocks, run by a model.

**How it showed.** Three of four validators booted, one with a clock that was 8 hours ahead. One block was made, and then nothing was saved until that clock was corrected.

**Cause.** The first block gave the two others a base, and they outvoted the third. Without a count it voted for no timestamp beyond its head's time, and its vote was needed.

**Fix.** An outvoted validator without a count waits by the time that f + 1 peers have reached. That is earlier than its wall clock, by which it would vote if those peers were only slower, so liars gain nothing.
It still refuses stale cuts by its wall clock, since it may be the one right clock among late ones.

**Cost.** While its vote is needed, each block waits for an asynchronous view and is unchecked. So payments with deadlines wait for that clock, as they did.

**Test.** `one_fast_clock_after_a_boot_does_not_stop_the_log_beside_a_dead_validator`.
