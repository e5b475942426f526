# Reads that a liar drew out

## How it showed
A home that took a current read for one that follows kept `export` and `read --current` going for ever. One that served a true slot every
few seconds held a follower, a polling payee, and Python's `outcome`.
An independent review found it.

## Cause
Only the end of the stream ended a read, and only silence made a reader move on.

## Fix
A current read ends at its barrier, and a plain one that lasts 10 s has one ordered. Every 10 s a client has another validator prove how long
the log is, and a reader that lacks those slots 10 s later turns to that one (`client/src/lag.rs`). In Python another validator gets a turn every 10 s.
A plain read at first asked for its barrier only once, so a home that withheld it then could go on for ever. It now asks until it has one.
Plain turns were not chosen for Rust's followers: each turn at an honest validator that lags would stall them for 5 s.

## Test
`client/tests/answers/endings.rs`, and `test_a_validator_that_trickles_loses_its_turn`.

## Cost
A client that reads makes two small requests every 10 s. A long plain read takes a slot. A liar can still keep a follower about 20 s behind
what f + 1 validators have downloaded.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
