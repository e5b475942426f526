# A clock that had swung back could leap by half an hour

## Who found it
An independent review of the protocol's fixes, run by a model, on real processes. 0.4.0 has the bug too.

## How it showed
Three of four clocks went to +55 s, 0, −55 s and then +1,500 s. Nobody restarted or doubted, and the log's time was 1,499 s ahead.

## Cause
A count that is over a minute behind the head's time counts as none, so that a machine which has booted in 1970 believes its clock once that is set. But believed steps can put the head at +55 s and the count at −55 s, and the rule of a start then applied.

## Fix
The head's time is compared with the highest that the count has been since it began or was confirmed (T4). A validator that has voted the log ahead has had such a count.

The review proposed to compare the base, with two minutes of room. By reading, a machine that boots 90 s behind the log would then need its peers or an operator once it is set right.

## What it cost
A clock that swings back so, and then rightly leaps, needs f + 1 peers or a confirmation, like any other leap.

## Test
`a_clock_that_has_swung_back_behind_the_log_may_not_leap_as_at_a_start`.
