# A gateway that was cut off said `pending` for ever

## How it showed
An independent test of the gateway let a spare key take over while a payment was pending. Whoever polled the old gateway was never told to retry, and nobody paid.

## Cause
Waiting requests were refused at the cut-off, but the answer about a key did not look at the gateway's role.

## Fix
Such a gateway answers 503 in place of `pending`, also for the keys of an import, and names the remedy.

## Test
`a_gateway_that_is_cut_off_calls_no_key_pending`
