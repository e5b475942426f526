# Readers that looked back at once blocked all reads of a gateway

## How it showed
A tester found it, on real processes and with no fault. Six applications began to read in the middle of a long log at once, as they do after a gateway's restart. All timed out after 60 s, where four took 1.4 s.
A payee that polled the head waited 25 s and got 503.

## Cause
A gateway's HTTP reads share one connection, whose window is four times a stream's. A reader left its stream open while it looked back, and took no page from it. Four such streams used up the window, so no look back got a byte.

## Fix
The client library closes a reader's stream whenever it has to look back. The gateway also closes it before it waits for room for its answer.

## Test
`readers_that_look_back_at_once_do_not_block_their_connection`, in the client's `floods.rs`.

## Cost
What had come on that stream, up to 4 MiB, is downloaded again after each look back. A current read also waits for a new barrier then. A tester showed that it fails if the log has stopped meanwhile, where it used to finish.
