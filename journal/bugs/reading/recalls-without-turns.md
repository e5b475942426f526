# One reader of thinned slots held up the others (partly open)

## How it showed
A tester found it, on real processes, with 480 MB of thinned log. A client with a rate of 0.1 MB/s asked for random old slots and hung up. At 40 Mbps another client then waited up to 16 s for
one old slot, and got 503 for 2 of 6 receipts. At 200 Mbps, eight clients that each read a page a second got 115 MB in 30 s, for which the validator downloaded over 600 MB.

## Cause
Every read of a thinned slot recalled 16 MB from there on, first come, first served, from one budget that repairs used too. Nobody was charged, and nothing ended a recall. What arrived went into
one cache of 48 MB, where readers pushed out each other's slots before those were read.

## Fix
`node/reading/recalls.rs` recalls in *runs*. Each is charged to its client's rate and takes a turn among all clients. It has one slot, unless its client has just read to the end of another, and is kept for that client.
Retrieval lets recalls take turns at the downlink, gives up what no reader waits for, and has a budget for repairs that readers cannot fill.

A run does not end with its request, but 2 s later for what is fetched ahead and 10 s later for the slot itself. A reader over HTTP makes a request for each page, and the receipt in a large batch on a thin link is had only by a retry.

## Test
`node/tests/node/port/recalls.rs`, and `readers_…` in `protocol/src/retrieval/tests.rs`. In the tester's case at 40 Mbps, the other client got every answer within 0.3 s, and the validator downloaded 64 MB for the 122 MB of the eight readers.

## Cost
A sequential reader takes up to four more round trips to peers before it reads 16 MiB ahead: the tester's old log took 13.1 s at 200 Mbps, against 13.0 s, on a busy machine with no delay on its links. A client has at most five runs under way, and on an open port all are one client.
A validator may hold 48 MiB more.
The search for an unclean batch's chunks is charged and takes a turn, but goes on to its own end (rule R8) when its reader has gone.

## What is left
Slots that too few validators can give keep their room for as long as their clients ask. Seven clients with five runs each fill it, and so can two with long runs. Another client's recall then waits, though its slot could be had.
An independent review found that by reading, and `many_clients_recalling_lost_slots_do_not_block_other_reads` shows it and is expected to fail. It takes more than f validators that do not answer, since any slot can be had otherwise (R8).

A stuck run could be made to give up its turn. But from outside it looks like a large batch on a thin link, which would then be begun again and again, with no fault at all. That was judged the greater harm, and was not built.
