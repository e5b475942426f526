# A founder's fast clock held up its lane until it was corrected

**Found by** a second reading of [the fix for clocks after a boot](a-guess-held-up-a-lane.md), by a model. An independent test, run by a model, found the later forms.

**How it showed.** A founder whose clock was 8 hours ahead accepted a transaction before the log's first block. Neither that nor anything behind it in the lane was saved.
The same happened after a boot to a clock that was 50 s fast, to one whose stored head had no time, and through a payment of a gateway on the same machine.

**Cause.** A clock passed at once if it was within a minute of the stored head, or that had no time. So the batch was stamped before any peer could contradict it. An outvoted validator gave up only empty batches, since a transaction that is sealed again with an earlier time could be backdated.

**Fix.** After each start a clock is on trial until the log has come within 5 s of a time that it has shown. Transactions wait for that, and a tick brings the block. A right clock passes with that block, however slow the network is, and a fast one is outvoted first.
An outvoted validator also carries no payer's batch whose time is outvoted, and gives up one that it has sealed. Its gateway signs that again, so nothing is backdated.

**A wrong guess.** We first sealed such a batch again with the head's time, since it seemed older than every time of the log. The simulator's fifth seed with wrong clocks backdated an entry by 74 ms: the owner's head had merely lagged.

**Cost.** The first transaction after a founding, or after a restart in an idle log, waits for one more block.
Most tests of the orderer and most simulated histories skip the trial (`is_hasty`), so that they stay as they were.

**What is left.** A running clock that steps ahead by under a minute stamps batches until the next ping outvotes it. Those wait for that long.

**Tests.** `a_founder_with_a_fast_clock_holds_up_nothing_in_its_lane`, `no_clock_that_is_over_5_s_fast_accepts_a_transaction_after_any_outage_or_holds_up_its_lane` and
`a_carrier_that_is_outvoted_gives_up_the_batch_that_holds_up_its_lane_and_takes_no_other`.
