# A cut that was dated ahead got its votes in the middle of a stall

## How it showed

After the changes to leader views, the story `a_stall_at_any_step_makes_no_payment_count_late_under_a_leader_with_false_timestamps` failed. A payment counted with a time 4.8 s after the stall had begun. That was before its deadline, so no promise broke, but the story allows one second.

## Cause

A lock vote waited for the cut's timestamp without limit. A lying leader dated its cut 4.9 s ahead, and the voters voted 4.4 s into the stall. They used to leave the view by themselves after a second, which [had stalled bare quorums](../agreement/one-validator-left-a-view-alone.md).

## Fix

We first let a validator leave by itself again if its vote waited only for the clock. The story then failed at another step, with a cut that was 1.5 s ahead, so it had passed by luck before.
Now a proposal that comes over a second early waits for the log to reach its time, or to be repeated. We had first dropped it, but a voter with a late clock must still vote once the log has got there.

## What it costs

A voter whose clock is over a second behind the leader's votes at the next repeat or block, and no longer by its own timer. A view seldom lasts that long.

## Test

That story is unchanged, and `a_cut_that_comes_over_a_second_early_gets_a_vote_only_once_it_is_repeated` shows the rule.
