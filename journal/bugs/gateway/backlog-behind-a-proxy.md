# Behind a stock nginx, a backlog stopped a gateway for good

## How it showed
An independent test with outside services put nginx between a gateway and its validator. After an outage of 3 s, 16,302 payments stayed pending, and a restart did not help.

## Cause
nginx ends a stream after 1 MB. From a backlog the gateway signed a larger batch. What is signed cannot be split, so it sent that again for ever.

## Fix
When three streams that the carrier had answered break before one batch is dispersed, the gateway takes over, and keeps batches to half that size for a minute. That repeats down to 32 KB. Streams that were never answered do not count, so an outage causes no takeover. A fixed limit below 1 MB would have cost every gateway speed, and failed at the next proxy. One payment that is over the proxy's limit still cannot pass.

## Test
`a_backlog_gets_past_a_proxy_that_ends_each_stream_after_so_many_bytes`
