# A gateway left its chain to an idle copy for minutes

**Found by** the simulator, with `--mirrors` and seed 902100285.

## How it showed

Saves took over 20 s. Two copies took over at once, and one paid all its keys. The other learned of its loss from that very batch, and waited 141 s with eight keys pending.

## The cause

A copy that loses a term without paying waits for at least two saves, so that the winner's first batch can count. It kept waiting after that had happened.

## The fix

The wait also ends once another copy has paid, and has then paid nothing for the usual 5 to 10 s. So every short wait follows a payment, and copies still cannot take turns for ever and pay nothing.

Our first fix ended it 5 to 10 s after the other's *first* payment. An independent test showed that a copy on a thin link then took the chain from a busy writer again and again, which said 503 for a third of the time.
In the machine's test that made 44 takeovers in ten minutes, and now there are 15.

To end the wait when the chain stands still would not do, since a slow log looks just so while the winner's batch is under way. A winner that never pays is therefore still waited for.

## What stays open

That copy never gets its key paid, as before. Its upload takes longer than the 5 to 10 s for which a writer yields that has just paid.
The writer could yield for longer each time that a rival's term pays nothing. But a standby that only announces its hours has such a term too, and would then stop the account for minutes. We had no time to test a rule that tells them apart.
[That rule came later.](a-slow-upload-never-got-its-turn.md)

## The tests

`a_copy_yields_for_long_only_until_the_other_has_paid`, and `a_gateway_does_not_leave_a_slow_chain_to_an_idle_copy_for_minutes`, which plays that seed. Both fail without the fix.
`a_copy_that_gets_nothing_paid_disturbs_a_busy_writer_ever_more_rarely` fails with the first fix.
