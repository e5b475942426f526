# Small steps of the clocks lifted the wait for the time

## How it showed
In an independent test of time, all clocks were 5 minutes late, and stepped by 3 s three times. When they were then set right, 14 of 22 payments got a time 5 minutes early.

## Cause
[The fix for a clock that keeps stepping](a-stepping-late-clock-stopped-saving.md) counted steps until there had been none for 10 minutes, also those that were believed. After three, entries no longer waited for a doubt.

## Fix
Only leaps that the clock [does not keep to](flapping-clock-paused-saving.md) count. A step of under a minute does not begin a doubt anew. When the doubt ends, the validator believes the lower of the two settings, and doubts the rest as a new step.
The count may now reach eight, since [the wait has a bound of its own](../../decisions/time/whom-entries-wait-for.md).

Counting every step that interrupts a doubt would not have done. Small steps every few seconds would still lift the wait, and would keep a corrected clock from ever being believed.

## Tests
`small_steps_before_clocks_are_set_right_backdate_no_entry` and `small_steps_after_clocks_are_set_right_backdate_no_entry`, in the simulator.
