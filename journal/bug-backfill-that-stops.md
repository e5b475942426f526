# A validator on a new disk stopped fetching old blocks

## How it showed

The simulator found it: `tidelog-sim --kept-archives replay 13013215` waits in vain for all to catch up. Four honest validators get new disks in turn.
The last fast-forwards to block 156, gets the blocks from 140 on, and then none of the older ones in over 6 minutes. So it retrieves no slot and gives no cue.
None of its three peers has a gap among its blocks. Nobody has seen this on real processes.

## Cause

Not known. The seed passes at c0dfc3d, but its history differs there before the second disk is replaced, so that does not show when the fault came in.

## Fix

**Still open.** None was tried.

## Test

`the_last_of_four_replaced_disks_catches_up`, in `sim/tests/stories/seeds.rs`, is expected to fail. A change of timing can give the seed another history, and then hide the bug without mending it.
