# A client timed out on its rate, and was not told why (partly open)

## How it showed

It was [left open](../reading/readers-that-timed-out-on-their-rate.md) by an earlier fix. At 20,000 bytes a second, the second receipt of a batch of 1 MB failed with "no answer in time", or "could not be proven in time".

## Cause

It waited for 50 s of the rate inside a call that the port ends after 10 s. Each try also read the batch from the disk.

## Fix

A receipt that cannot have its turn within those 10 s is refused at once with 429, which names the rate and the seconds that are left. The error may pass, so Python asks again until its timeout.
The answer to a gRPC read names the client's rate in a header, before any wait, and the library adds that to its timeout's error.

The expected failure asked a client with a timeout of 5 s to wait for all 50 s. We did not build that. If a source's mere word lengthened a timeout, any liar could hold a call for ever at no cost. Padding the receipt so that it can trickle would spend the rate that it waits for.

Python's own timer ran out a moment before the library's, so its error said "it is just slow" whatever the cause. It now waits for the library's error, for up to a quarter of the timeout and at most 3 s.

## What is left

A read whose rate is too low for its timeout still fails. A gateway's HTTP readers may not name the rate.

## Tests

`a_receipt_that_would_time_out_behind_an_earlier_one_is_told_of_its_rate_until_it_comes` and `a_reader_whose_rate_is_too_low_for_a_trickle_is_told_of_it` in the node's `port/rates.rs`.
`test_a_call_that_times_out_names_the_rate_or_the_failure_that_held_it_up` in Python.
