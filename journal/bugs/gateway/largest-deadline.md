# The largest `--deadline` aborted the gateway

## How it showed
An independent stress test gave `--deadline 18446744073709551615s`. The gateway aborted at its first payment.

## Cause
Adding the deadline to a time overflowed, in two places.

## Fix
Both sums saturate, so such a deadline is never missed.

## Test
`the_longest_deadline_is_never_missed`
