# A request that lay in a paused gateway's socket was paid twice

## How it showed
An independent test of the clients paused an empty gateway, posted a key to it, and paid that key at the other gateway. When the first was resumed 26 hours later, it paid the key again.

## Cause
It read the request only after the pause, and waited a fresh 5 s for its start. Its history then began after that key. [A limit on the wait](request-held-without-limit.md) cannot see such a pause.

## Fix
The rule needs no clock: a request that has waited is taken only if the history still reaches back to where the gateway had read when the request came. For a starting gateway that is the beginning of the chain. Otherwise the request gets 503, or its stream ends. That costs one retry to applications that call an old account's gateway during its start.

## Test
`a_request_that_has_waited_for_a_start_is_not_taken_if_the_history_begins_after_it`
