# A stopped validator's false tick moved the time by a year

## How it showed
Two independent tests stopped a validator while its clock was a year ahead. One liar, and one more clock that was ahead for 4 s at a start, then took the log's time there.

## Cause
A lane's tick counts until its next. With the liar's it also made f + 1 lanes, which ended the third validator's doubt at once.

## Fix
A validator skips no minute in its tick unless most clocks have reached that, by their answers of the last minute or two. So clocks that are wrong at different times leave no false tick to add up.
A doubt ends early only on such answers too, and not if any peer denies the minute. A further test got past that by stopping the only right clock, so it takes f + 2 sure peers while any is silent. [The design](../../decisions/time/voters-keep-the-time.md#why-ticks-do-not-expire) says why ticks do not expire instead.

## Test
`a_validator_that_stops_with_a_wrong_clock_leaves_no_false_tick_behind` and `a_liar_and_a_wrong_clock_end_no_doubt_while_a_peer_is_silent`, in the simulator.
