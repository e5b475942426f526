# A test of the mesh failed on a time that ran backwards

## How it showed

After the soundings, our own run of CI failed in `parts_are_read_at_once_as_far_as_they_have_credit_and_beyond_that_at_the_peers_rate`, with an overflow in a subtraction of durations.

## Cause

That test polls the pacer a second ahead of its clock. That poll spends some bytes, so the next call had an earlier time, and the soundings' average of recent bytes subtracted the two. A real pacer's time never runs backwards.

## Fix

The subtraction stops at zero, like the one beside it. It costs nothing, and the test is unchanged.
