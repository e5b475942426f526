# The outside check waited for a lie that had no occasion

## How it showed

At n = 4 with seed 8110, `checks/outside` called G10 broken: "nobody has told the lie equivocate after 90 s". The honest validators were saving all that time.

## Cause

At its last step the liar tells all lies at once, and the check waited for the first in the list. But to equivocate takes a batch above height 1,
a proposal or a lock. Two of the other lies take over the liar's lane and refuse its clients, and others get it ignored by its peers.
So it equivocates only with what it happens to have at that moment. In three other runs it did so 34 to 96 times.
In this one it never did, while it told eight other lies, `flood` 31,860 times.

## Fix

With all lies at once, the check waits for each of the three that a liar tells by its own clock: `flood`, `miscode` and `bad-encoding`.
Every lie is still told alone first, and waited for there. The lies, the faults and the limits are the same.

At first it no longer waited for `equivocate` there, which an independent review found to be less strict. Now it does again, and makes the occasion: a liar that has had none
keeps the rules until its peers hear it again, and then tells all lies anew, up to five times. Only what it tells beside all the others is counted.

## Test

`checks/outside/run --nodes 4 --seed 8110 --faults hog cut_off_home kill_all pause fill_disks wipe storm corrupt lie`
