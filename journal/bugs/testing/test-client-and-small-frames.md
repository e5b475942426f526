# A test's client hung up on many small frames

## How it showed
A developer saw `scattered_retries_cost_more_than_one_run_of_as_many_transactions` fail once on a very busy machine, with `too_many_data_frames`. With a pause of 5 s before it read, it failed in the same way.

## Cause
That test draws a notice for each of very many retries. Its HTTP/2 library hangs up once some 35,000 small frames wait unread, which only takes a starved reader.

## Fix
The tests' client has a larger budget for such frames. The test is unchanged, and passes with that pause too.
The client library has the same default, and no way to change it. It loses that connection as it may any other: it sends again what is not yet saved, and a reader goes on where it was.
`a_pinned_reader_that_pauses_under_very_many_tiny_pages_misses_none` shows the latter.

## The same limit at a gateway's port
A gateway with too much pending stops reading a `Submit` stream. If each request was one small payment, it ended the connection at 8,000 to 13,000 unread frames of under 256 bytes.
hyper does not pass h2's setting on, and h2 then takes half of the connection's window as its budget.

We first left that open, believing that a larger window would give up a bound on memory. It does not: the listener already charges unread bytes and frames to their client, and stops reading the socket beyond its budgets.
But that also holds up the connection's other calls, and its pings, which end it after a minute. So flow control has to stop the sender first.

A gateway's connection now has a window of 256 MiB, which puts h2's limit beyond the listener's. Each stream has 768 KiB in place of 4 MiB. That is 60,000 of the smallest requests, where a credential has room for 65,536 frames,
and all 64 streams together stay within its 64 MiB. The price is that one stream carries 768 KiB in a round trip. A gateway stands beside its applications, and several streams on one connection now add up.
Several stalled streams of tiny requests under one credential can still use up its frames, which is a stated limit. Validators' streams keep their windows, since their clients are far away. Their connections [got the large window later](../clients/small-frames-at-a-validator.md).

`a_stream_of_very_many_tiny_requests_is_held_back` is the test.
