# Answers that filled a client's memory

## How it showed
One answer of 16 MB took 4.2 GB in a reader or a gateway. A validator that refused everything and read nothing made a pipeline take 3 GB in 4 s.
An independent review found it.

## Cause
Only a message's length had a limit, and two bytes decode to an empty slot of 500. A refusal counted also for requests that were
still queued for that validator, so they were queued again and again.

## Fix
The stubs add up what a message will allocate before they decode it (`api/src/footprint.rs`, with a table that `build.rs` makes from the schema).
It may take 1 MB and 16 times its length, and 96 MB at most. A status or a head may be 256 KB long.
Python counts the parts of JSON and of protobuf before it parses them, and limits a gRPC message to 16 MB, and so the answers to pings that a liar leaves unread. A head may be 1 MB of JSON.
An answer to a request that has not left the queue is a lie (`client/src/unsent.rs`), so the queue holds only what the validator owes.
True batches of tiny transactions take 30 times their bytes once they are read. So Python takes from a page only up to the batch that passes 200,000 entries.
A gateway kept up to 64 reads between requests, each with the batch that it had read ahead. That now counts against their 160 MB:
32 requests before one batch of 400,000 had taken 1,677 MB. A gRPC follower kept the room for its largest batch too. It now keeps only encoded pages, which are charged.
Reads also held such a batch while they waited: for a look back, for later slots or for room. Now none waits with a page of over 50,000 entries.

## Test
`large_pages` in the gateway's tests, `client/tests/answers/memory.rs`, `clients/python/tests/test_hostile_ports.py`, and the fuzz target `answers`, which measures the memory.

## Cost
Each answer's fields are walked twice. A page of over 50,000 entries is downloaded again after a look back, and ends an HTTP page.
