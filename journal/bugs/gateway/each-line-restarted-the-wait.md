# Each new line restarted the wait of `submit --lines`

## How it showed
An independent test of the clients fed `submit --lines - --key` steadily. With its gateway dead it never timed out. With lines that came faster than a round trip, it reported none of 781 payments in 20 s.

## Cause
The wait for an answer was dropped whenever a line came. Its deadline went with it, and so did a call that was still being opened.

## Fix
The deadline, the time of the next attempt and the opening call are kept with the submissions, and not in the future that waits.

## Test
`new_lines_do_not_put_the_timeout_off` and `lines_that_come_faster_than_a_round_trip_are_reported`
