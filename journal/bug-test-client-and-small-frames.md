# A test's client hung up on many small frames

## How it showed
A developer saw `scattered_retries_cost_more_than_one_run_of_as_many_transactions` fail once on a very busy machine, with `too_many_data_frames`. With a pause of 5 s before it read, it failed in the same way.

## Cause
That test draws a notice for each of very many retries. Its HTTP/2 library hangs up once some 35,000 small frames wait unread, which only takes a starved reader.

## Fix
The tests' client has a larger budget for such frames. The test is unchanged, and passes with that pause too.
By reading, the client library has the same default. It would lose that connection, and send again what is not yet saved.
