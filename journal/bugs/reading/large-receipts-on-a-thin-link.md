# A large receipt never arrived on a thin link

## How it showed
An independent review read it in the code, and tests then showed it. A receipt of 800 KB on a link of 100 KB/s always failed. So did the last fetch of `Client::pay`.
A gateway's payment whose first copy was in a liar's mended batch could stay pending for ever.

## Cause
A validator had 5 s for a whole receipt. The gateway allowed more only by the size of the payment, which says little about its receipt.
Pages get more time in each round of the validators, but one that was down counted anew in each round, until the read failed as if f + 1 were down.
Python had fixed limits for receipts too, and for a gateway's pages.

## Fix
A receipt is now waited for as a page is: only silence fails a validator, and an answer that is still arriving gets more time at each attempt. A validator that has failed does not count again
after such an attempt. The gateway's patience grows after any failure, whatever the payment's size. Python's receipts, and its reads from a gateway, get more time while they arrive.

## Test
`a_receipt_that_takes_longer_…` and the next in `client/tests/answers/endings.rs`, and `test_so_does_a_receipt` with the one after it in Python's `test_hostile_ports.py`.

## Cost
A liar that trickles a receipt holds its reader for longer than 5 s, as with a page, [within bounds](liar-that-trickles.md).

**Still open:** an answer that comes at under 4 KB/s counts as silence. Some floor is needed, since a validator that hangs still answers pings, and those bytes count too.
A submission keeps its time limits, which free the memory that stalled uploads hold. Longer ones would let a stranger keep a gateway's room for bodies full at little cost.

In the Rust library, [hedged reads](../../decisions/reading/hedged-reads.md) have since replaced this fix.
