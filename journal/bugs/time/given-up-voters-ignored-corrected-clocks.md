# Voters that had given up did not wait for a corrected clock

## How it showed
An independent test of time set two late clocks of four right, and entries were backdated for some seconds more. That run was not traced. The simulator shows it whenever one of the two is set right before the other.

## Cause
The two validators with right clocks had long given up. Together with the one that was still late they were a quorum, while the fourth doubted its step.

## Fix
[Denials use up no patience](../../decisions/time/whom-entries-wait-for.md), so the wait resumes as soon as one is withdrawn. A peer's own question withdraws it too, which saves up to half a second.

## Test
`entries_wait_again_as_soon_as_one_of_two_late_clocks_is_set_right`, in the simulator.
