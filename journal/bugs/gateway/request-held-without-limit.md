# A request that a stream held for a day was paid twice

## How it showed
An independent test of the gateway sent a key on a `Submit` stream to a gateway that had an empty folder and reached no validator. The application got no answer, paid the key at the other gateway, and left the stream open. 26 hours later the first gateway came up, read back only as far as keys are kept, and paid the key again.

## Cause
An empty folder takes no key, for just this reason. But the stream waited for the start without limit, and then offered its key as if that had just arrived. The waits for room, for an import and for the 250,000 unanswered places were the same.

## Fix
One limit of a minute covers all that lies between reading a group of requests and accepting it. Then the stream ends at once with `UNAVAILABLE`, which also discards all that waits in its buffers.

We first meant to answer `STATE_UNAVAILABLE` and go on. But responses keep their order, so behind a pending payment that answer would have come a day late too, and the buffers would have held further requests for as long. The price of ending the stream is that an application sends its unanswered payments again after each minute in which a full gateway takes nothing.

## Test
`a_stream_ends_when_a_starting_or_busy_gateway_cannot_take_its_request`
