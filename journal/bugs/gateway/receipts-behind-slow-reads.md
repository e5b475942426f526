# A client's slow reads held up its receipts

## How it showed

In an independent test, on real processes, 24 applications worked off a backlog of 100 MB over a gateway's gRPC `Read`, each at 200 KB/s.
Another made a payment every half second. It saved 8 in a minute, the slowest in 25 s, where beside 8 readers it saved 104. Nothing was lost or paid twice.

## Cause

Each slow reader leaves a page unwritten at the validator, and sixteen of 4 MB fill the gateway's 64 MiB for answers.
Receipts waited for the same budget, behind all waiting reads. Any client that both reads and submits could meet this.

## Fix

The receipt of a submission takes room in that budget or in a reserve of 2 MiB for each client, whichever has it first. No read can take the reserve.
Like every budget it grants a charge of any size while it is below its limit, so the largest receipt gets through too.
A receipt keeps its part of the reserve until it is written, or a client that reads nothing could pile receipts up through it.

A second budget of 64 MiB would have passed the memory that is promised for each client, and halving the first would have slowed clients that only read or only submit.

In the same test 102 payments are now saved beside 24 readers and 97 beside 60, the slowest in 0.8 s.

## Test

`crates/node/tests/node/port/stalls.rs`: `a_client_s_unread_pages_do_not_hold_up_its_receipts`, and for the bound `unread_receipts_do_not_pile_up_beside_unread_pages`.

## Cost

A client can hold 2 MiB more, and one receipt beyond that. While its reads fill their budget, receipts from large batches are built one at a time,
and a stream of its own that takes no receipts can hold up its others. The receipt of a position is a read, and waits like one.
