# A needed clock that was seconds late paused saving in each minute

## How it showed
An independent test of time had one of four validators down, and another's clock 5 to 15 s late. Saving paused for up to 12 s in each minute.

## Cause
Each lag ended before the voters' patience did, and the next began with all of it. They were waiting for the validator that was down, again and again.

## Fix
[A peer's silence adds up over lags.](../../decisions/time/whom-entries-wait-for.md) After 10 s in all, the late clock's denial ends each wait in one round trip.

The price is that entries then keep the old minute for as long as that clock is late, as they did beside a later one. Fewer than n − f clocks are right, so no promise covers them.
The late validator cannot name the minute on its two peers' word instead, since those could be a liar and a fast clock.

## Test
`a_needed_clock_that_is_seconds_late_pauses_saving_only_at_first`, in the simulator.
