# A short stall soon after the voters had given up backdated entries

## How it showed
A review suspected it, and the simulator confirmed it. All clocks were right and the log was on time again, yet an entry that was sent 6 s into a minute got the one before.

## Cause
A validator that had given up waited for no lag that began in the next minute.

## Fix
[Each lag has its whole patience.](../../decisions/time/whom-entries-wait-for.md)

## Test
`a_short_stall_soon_after_entries_went_on_with_an_old_time_backdates_no_entry`, in the simulator.
