# A liar that trickled a receipt could hold a client for ever

## How it showed
An independent review of [the wait for large receipts](large-receipts-on-a-thin-link.md) found three faults by reading.

- A pinned Rust client waited for as long as any bytes came from its validator, and a liar can send frames that mean nothing.
- Python gave a liar more and more time, for days, even when all other validators had refused.
- After a long outage, each validator that hung could hold a gateway's payment for three minutes.

## Cause
The size of an answer was taken to bound the wait, but all of a validator's bytes count towards its receipt. Python did not count refusals, as Rust does.
The gateway's patience was sized for a whole receipt, though it now measures only silence.

## Fix
A Rust attempt fails once the largest answer would have come at 4 KB/s, which is after 70 minutes. Python adds no time while more than f others refuse or lie, since one of those is honest.
Those that are down or only vote do not count, nor do denials while the first validator is answering. A gateway bears 15 s of silence at most.

## Test
The test in `client/src/page_timer.rs`, Python's `test_slow_answers.py`, and the test in `gateway/src/searches.rs`, which checks only the limit.

## Cost
If no other validator answers and at most f refuse, a liar still looks like a thin link. By arithmetic it can then hold a Rust client with failover for days, and a Python client for weeks.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
