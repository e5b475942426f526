# A read of a finished period ended early

## How it showed

An independent test of the clients fetched one page of an open period, cut off the gateway's validator, and read on when the period was over. Python's `Gateway.read` ended without an error after 3,600 of 9,600 payments.

## Cause

The gateway filled the second page from entries that it had read ahead, and did not ask again where the period ends. So that page named the lagging validator's prefix as `retrieved`, and the application stopped there.

## Fix

Entries that were read ahead fill a page only if a new barrier shows that their period is still open. Otherwise the read begins anew, and finds the period's end or fails. Each such page of an open period now waits for a barrier, as its other pages already did.

## Test

`a_page_that_a_gateway_read_ahead_names_the_end_of_a_period_that_is_now_over` in `cli/tests/cluster/readers/lagging.rs`.
