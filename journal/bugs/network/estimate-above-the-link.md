# A rush of reports held an estimate above its link

## How it showed

An independent review ran the model's tests of pacing with other seeds. In 11 of 20, `lying_readers_neither_slow_the_others_nor_hide_a_queue` failed, mostly
with a queue of 60 to 80 ms after a link had fallen from 50 to 10 Mbps.

## Cause

Bytes behind a lost packet are reported in a rush. One such rush counted as the best that the link had delivered, and the estimate does not fall below 60% of that
while a queue stays. So it stood at 10.8 Mbps, and the queue grew by the 3 ms a second at which delays are forgotten.

## Fix

That floor counts no more delivery than the estimate of the time. In 420 such falls (20 seeds and 21 lies), the queue was 60 ms or more after 25 s in 57 before and in 34 after. The longest fell from 141 to 102 ms.

**Still open:** the test fails with 9 of those seeds, 6 of them for the queue. Sockets that were slowed down catch up outside the budget, and a queue that never quite empties is slowly taken for distance.
Capping all delivery at the estimate, or waiting a second before the floor applies, made other tests fail with every seed. Not letting the estimate rise during a long queue
left 2 such failures, but would let a false queue hold it down, and was not tried on real links.

## Test

`a_rush_of_late_reports_does_not_hold_the_estimate_above_a_full_link`, in `net/src/pacing/capacity.rs`. `net/tests/pacing/other_seeds.rs` has what is open, with a seed for each case.
