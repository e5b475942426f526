# Clocks that were set right backdated payments

## How it showed
An independent test of time started validators with the time of their shutdown, and set the clocks right seconds later. Payments got the old time for up to 10 minutes more.

## Cause
[The doubt of a clock's step](wrong-clocks-moved-the-time-for-good.md) preferred the time that the validator had counted since its start, however young that count was.

## Fix
A step in the first 10 minutes is treated like a start. It is doubted for at most 40 s, and [the validator votes for no entry](../../decisions/time/voters-keep-the-time.md) meanwhile.
The price is that a false step of most clocks in those 10 minutes is believed after 40 s too.

A later step is still doubted for up to 10 minutes, and entries go on with the counted time. Holding them would let wrong clocks stop payments for that long, and believing the step sooner could move the time ahead for good.

## Test
`clocks_that_are_set_right_just_after_a_start_backdate_no_payment`, in the simulator.
