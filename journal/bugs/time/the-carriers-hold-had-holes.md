# Entries got past the carrier's wait for the time

## How it showed
Independent tests of time and of clients' records backdated entries in four ways.

- After a day off, three of four validators were restarted a second time. The fourth took their new doubt for a lie, and gave up.
- The carrier's clock was an hour late for 6 s of a stall.
- One validator was down, and another's tick was behind 1 MB on a thin link. The carrier gave up after 10 s.
- Plain transactions never waited.

## Cause
Only the carrier compared the log's time with a clock, and it knew nothing of the others' clocks.

## Fix
[Every voter does](../../decisions/time/voters-keep-the-time.md), for every entry. It waits for 70 s if most clocks are beyond the log's time.
An overdue tick could instead void the batch before it. But a batch that takes over a minute would then never be ordered.

## Test
In the simulator: `a_second_restart_after_a_day_off_backdates_no_payment`, `a_carrier_whose_clock_is_behind_cannot_backdate_a_payment_after_a_stall`,
`a_tick_that_is_slow_to_disperse_backdates_no_payment` and `no_plain_transaction_is_backdated_by_a_stall_under_load`.
