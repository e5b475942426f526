# A founder's fast clock held up its lane until it was corrected

**Found by** a second reading of [the fix for clocks after a boot](a-guess-held-up-a-lane.md), by a model.

**How it showed.** A founder whose clock was 8 hours ahead accepted a transaction before the log's first block. Neither that nor anything behind it in the lane was saved.

**Cause.** Before the first block nothing can contradict a clock, so the batch got its time. An outvoted validator gave up only empty batches, since a transaction that is sealed again with an earlier time could be backdated.

**Fix.** A validator without a base seals no transaction while its head has no time. Its lane's opening brings a block, which either bears the clock out or has the transaction refused.
An outvoted validator also gives up a payer's batch that it has carried by its wrong clock, since that is never sealed again.

**A wrong guess.** We first sealed such a batch again with the head's time, since it seemed older than every time of the log. The simulator's fifth seed with wrong clocks backdated an entry by 74 ms: the owner's head had merely lagged.

**Cost.** The first transaction of a founding waits for one more block. Without leaders it waits for two, since only a tick then brings a time.
Most tests of the orderer and most simulated histories skip that block (`is_hasty`), so that they stay as they were.

**Test.** `a_founder_with_a_fast_clock_holds_up_nothing_in_its_lane` plays each seat.
