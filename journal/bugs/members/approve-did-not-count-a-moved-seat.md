# `approve` did not count a seat that moves

**Found by** an independent test of the operator's tools in 0.4.0, run by a model.

**How it showed.** With one of four validators down, a charter gave another an address at which it did not yet listen. Nobody was warned, and the log stopped at the handover.

**Cause.** Only a change of keys counted among the f.

**Fix.** So does a new peer address. It is still a warning and no refusal, since the approver cannot see whether the node listens there already.

**Cost.** None.

**Test.** `a_seat_that_moves_counts_among_the_faults`.
