# A peer that died after a boot kept a fast clock from being outvoted

**Found by** an independent test of the rules on clocks, run by a model.

**How it showed.** Four validators booted, one with a fast clock, and another died before the first block. The fast one then sealed a payment or a transaction, which stopped its lane.

**Cause.** Those who outvote a clock must be most of all who have answered. The dead peer had answered once, without a time, and counted for good. Two against two is no majority.

**Fix.** An answer without a time stops counting once it is 5 s old and the head has a newer time. A live peer with a right clock has a base by then, and has answered again.
Not counting such answers at all would let f liars and one late clock outvote all right ones after a boot. An expiry after 30 s would outlast the trial of a clock that is 20 s fast.

**What is left.** Among four validators, a liar that keeps answering still shields a fast clock, as it always could by naming that clock's time. That takes two faults.

**Test.** `a_peer_that_dies_just_after_a_boot_does_not_keep_a_fast_clock_from_being_outvoted`.
