# A validator cut off a client that kept to its window

## How it showed
An independent stress test sent 20,000 small transactions, one in each request, while the validator paused for a second. The connection ended with `too_many_data_frames`.

## Cause
h2 derives its limit on unread small frames from the connection's window. [That was mended for gateways](../testing/test-client-and-small-frames.md) only.

## Fix
Both ports have the connection window of 256 MiB. Streams keep their windows, and the client's budgets bound the memory.

## Test
`a_validator_that_has_paused_answers_all_the_small_requests_that_have_piled_up`
