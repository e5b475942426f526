# A statement gave a time to a payment that has none

## How it showed
An independent test of the clients founded a cluster with a liar that never ticked, so its first payment was ordered before there was a time. Its receipt and reads had none, but its statement had one.

## Cause
Such a payment belongs to the period of the log's first minute, and both verifiers also reported that minute as its time.

## Fix
A stated payment has the time of its own block, or none.

## Test
`a_payment_from_before_the_first_time_has_none`, in Rust and in Python.
