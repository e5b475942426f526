# After a boot, one fast clock held up its lane until it was corrected

## How it showed

An independent test of the new rules on clocks, run by a model, booted four validators, one with a clock that was 8 hours ahead. A plain transaction there got no answer, and nor did a payment with `--via` that validator. No release had this bug.

## Cause

After a boot a validator believes its clock unless its peers contradict it, and peers that have just booted name no time. So it stamped a batch in the moment before the first block. The voters then waited for that time, and so did all that followed in the lane.

## Fix

Such a belief is a guess, which is good for votes, cuts and ticks, since n − f must share it. It is not good for transactions, which can never get an earlier timestamp. They are refused until a block or f + 1 peers bear the clock out.
A validator that is outvoted also leaves a generation whose tick is far ahead.

We weighed sealing an accepted batch again with the peers' time, but that could backdate it.

## What it costs

When nearly all machines boot after an outage of over a minute, plain transactions are refused until the first block. A payment brings that at once, and an idle log in about 10 s. At a founding the log has no time to compare a clock with, which needed [a fix of its own](a-founders-fast-clock-held-up-its-lane.md).

## Test

`one_fast_clock_holds_up_nothing_in_its_lane_after_any_outage` plays each seat as the fast one in every mix of validators that run on, restart or boot. It failed once two had booted.
