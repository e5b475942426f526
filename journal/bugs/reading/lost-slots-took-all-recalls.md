# Reads of slots that nobody could serve held up all other old reads

## How it showed
It was a known issue of 0.3.0. With over f validators or their buckets down, two to seven clients could block every other client's reads of thinned slots, though the manual promised otherwise.

## Cause
A recall kept its room for as long as its client went on asking.

## Fix
While the room is used up, a recall that has got no slot for 2 s gives up its turn, and its client queues again. The oldest recalls, which have half of the room, never do. So a thin link or a slow bucket, on which all take longer than that, still makes progress.

A smaller limit for each client would only have raised the number of clients that it takes. To yield once all peers have been asked in vain would be more exact, but with silent peers that outlasts a request over HTTP.

## Test
`many_clients_recalling_lost_slots_do_not_block_other_reads`, which was an expected failure.

## Cost
While over 32 MB are wanted and slots take over 2 s, only half of the room makes progress, and what the other half has under way is downloaded again. A read still waits about 2 s for each 16 MB that are queued before it.
