# A clock that leapt to and fro paused saving at every leap

## How it showed
An independent test of [the fix for small steps](small-steps-lift-the-wait-for-time.md) had one of four validators down. Another's clock was right for 12 s and 90 s late for 2 s, again and again. Nothing was saved for 12 of every 14 s.

## Cause
That fix ended the count of leaps with the doubt, and a return to the believed time ends a doubt.

## Fix
Every leap of over 5 s that the clock does not keep to counts, until there has been none for a minute. After nine, entries wait for its doubts no longer.
If the clock then stays right, entries are backdated during that last doubt. It looks like all the others, so any limit has this price. A high one costs pauses, and a low one wrong times.

## Test
`a_clock_that_keeps_leaping_to_and_fro_stops_pausing_entries`, in the simulator.
