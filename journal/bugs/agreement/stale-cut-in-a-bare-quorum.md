# An asynchronous view needed a stale cut

## How it showed
In a test of [the voters' wait](../../decisions/time/voters-keep-the-time.md), the first entries after a stall got the time at which it began. The quorum needed a validator that had a late clock or ran 0.3.0.

## Cause
That validator proposes entries without the ticks, and cannot change its proposal. Nobody released a coin share before q proposers had commit certificates. So the others had to give up and vote for the stale cut, and the coin could pick it.

## Fix
Once a validator holds the ticks that it waits for, it counts the proposer of a stale fresh cut as finished (A5). If the coin picks that one, the view changes, and the next proposals have the ticks.

Safety never depended on when the coin is known. With f stale cuts, f + 1 proposers still have commit certificates first. A dictated cut never counts as stale, or no view with a lock could decide.
A proposal from before a stall no longer costs 10 s.

| other options | why not |
| --- | --- |
| A proposer waits for the minute that f + 1 peers wait for. | It takes a new message, which 0.3.0 would not heed, and the proposal may come first. |
| Release the share after some time. | On slow links, one liar's stale cut in each view would spoil them all. |

The simulator checks every coin share against A5. It now also counts fresh cuts, but only in a log with time, and after a block whose minute is over.

## What is left
Validators of 0.3.0 release their shares only on q commit certificates or f + 1 shares. So a bare quorum with at most f upgraded validators must still vote for the stale cuts, or halt. It does so [after 10 s](../time/lone-waiter-held-up-a-view.md).

## Tests
`a_late_clock_in_a_bare_quorum_backdates_no_entry` and `a_proposal_from_before_a_stall_costs_an_asynchronous_view_no_wait`, in the simulator.
