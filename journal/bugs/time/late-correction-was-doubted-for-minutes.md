# A late correction of a clock was doubted for minutes, though peers knew better

## How it showed
In an independent test of time, half of the clocks were far behind, and were set right over 10 minutes after their validators' start. Entries were backdated for up to 10 minutes more.

## Cause
A validator in so long a doubt went by its counted time alone. It asked nobody about the new time, and denied it to those that had it.

## Fix
It asks about what its clock shows, and entries wait for the first 3 s of answers. If f + 1 peers are sure of that time, then an honest one is, and the step is doubted no longer than at a start. Entries wait for that.

The price is that f liars and one clock that has long been ahead can shorten another clock's doubt of a false step to 40 s. To let a denial prevent that would let one liar prolong the backdating, which G16 forbids.
Without f + 1 such peers, [no rule can be right](../../decisions/time/what-no-clock-rule-can-do.md).

## Test
`a_late_step_backdates_no_entry_if_an_honest_peer_has_had_that_time_all_along`, in the simulator.
