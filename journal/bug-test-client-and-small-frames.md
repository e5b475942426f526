# A test's client hung up on many small frames

## How it showed
A developer saw `scattered_retries_cost_more_than_one_run_of_as_many_transactions` fail once on a very busy machine, with `too_many_data_frames`. With a pause of 5 s before it read, it failed in the same way.

## Cause
That test draws a notice for each of very many retries. Its HTTP/2 library hangs up once some 35,000 small frames wait unread, which only takes a starved reader.

## Fix
The tests' client has a larger budget for such frames. The test is unchanged, and passes with that pause too.
The client library has the same default, and no way to change it. It loses that connection as it may any other: it sends again what is not yet saved, and a reader goes on where it was.
`a_pinned_reader_that_pauses_under_very_many_tiny_pages_misses_none` shows the latter.

## What is left
The ports have the same limit, at 8,000 to 13,000 frames of under 256 bytes. A developer showed it on real processes: a gateway with too much pending stops reading a `Submit` stream, and if each request is one small payment, it ends that connection.
The application gets an error and sends again, which is safe. `so_is_a_stream_of_very_many_tiny_requests` is expected to fail.

No fix was made. hyper does not pass that setting on, and h2 then takes half of the connection's window. A window that is large enough, about 400 MB, would give up a bound on memory.
To stop reading the socket instead would hold up the connection's other calls, and its pings, which end it too.
