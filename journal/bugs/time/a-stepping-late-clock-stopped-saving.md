# A late clock that kept stepping stopped all saving

## How it showed
An independent test of [the voters' wait](../../decisions/time/voters-keep-the-time.md) had one of four validators down. Another's clock was 5 minutes late, and stepped by 3 s every 8 s. Nothing was saved until it was set right.

## Cause
A validator never gives up waiting while it doubts its clock, and each step began a new doubt. The bound on the number of such steps applied only to a clock that was ahead.

## Fix
It applies in both directions, and the count begins anew only after 10 steady minutes.

## Test
`a_late_clock_that_never_stops_stepping_does_not_stop_payments`, in the simulator.
