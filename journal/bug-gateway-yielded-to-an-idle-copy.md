# A gateway left its chain to an idle copy for minutes

**Found by** the simulator, with `--mirrors` and seed 902100285.

## How it showed

Saves took over 20 s. Two copies took over at once, and one paid all its keys. The other learned of its loss from that very batch, and waited 141 s with eight keys pending.

## The cause

A copy that loses a term without paying waits for at least two saves, so that the winner's first batch can count. It kept waiting after that had happened.

## The fix

Once another copy's batch with keys has counted, at most the usual 5 to 10 s are left. So every short wait follows a payment, and copies still cannot take turns for ever and pay nothing.

To end the wait when the chain stands still would not do, since a slow log looks just so while the winner's batch is under way. A winner that never pays is therefore still waited for.

## What it costs

If several copies of an account get new keys while the log is slow, they change places more often.

## The tests

`a_copy_yields_for_long_only_until_the_other_has_paid`, and `a_gateway_does_not_leave_a_slow_chain_to_an_idle_copy_for_minutes`, which plays that seed. Both fail without the fix.
