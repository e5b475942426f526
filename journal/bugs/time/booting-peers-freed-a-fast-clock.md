# A fast clock took transactions when its peers booted

**Found by** an independent test of the rules on clocks, run by a model.

**How it showed.** A running validator was 50 s fast, and refused transactions. When its three peers booted it accepted one, which held up its lane and its current reads.

**Cause.** Peers that have booted name no time, so nobody outvoted the clock any more, and its trial had ended long before.

**Fix.** A trial begins anew for as long as the clock is outvoted. The peers have bases again, and outvote it, before the log reaches that time.

**Cost.** After a correction, the first transaction waits for a quorum's times or for one block.

**Test.** `a_fast_clock_that_was_outvoted_accepts_no_transaction_when_its_peers_boot`.
