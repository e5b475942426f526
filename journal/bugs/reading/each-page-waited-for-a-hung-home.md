# Each page of a payee waited for a hung home

## How it showed
A tester found it, on real processes. A gateway's own validator was paused, at 1,000 payments a second. Its HTTP payees then got one page every 5 s, and had 34,000 of 130,000 payments after two minutes. A gRPC `Read` kept up.

## Cause
Each HTTP request begins a read, and each read asked home first and waited 5 s for it.

## Fix
A client remembers who has served a read after home was silent, and its new reads ask that validator first and home second. That lasts for 20 s, or until that validator fails a read.
If no other validator serves this client, nothing changes.

## Test
`a_reader_that_is_resumed_for_each_page_does_not_wait_for_a_hung_home_each_time`, in the client's `floods.rs`.

## Cost
While home hangs, reads still wait 5 s for it once in 25 s. They stay at the other validator for up to 20 s after home is back, though it may be farther away or behind.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
