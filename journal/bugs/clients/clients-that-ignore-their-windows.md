# Clients that ignored their windows held up the others

## How it showed

Beside five listed clients that sent all that their rates allow, a light client was refused in 13 of 16 requests.
An independent review found it.

## Cause

A window is only advice, and all clients shared one pending queue. When that was full it refused whoever came next, and it shed the
newest submission, whoever had sent it.

## Fix

Rule D5. A full queue still takes from a client that has less than an equal share of it, and sheds from the one that has most.
With one client, as on an open port, nothing changes. The queue is still served in order, so a light client waits for as long as it takes to drain.

## Test

`clients_that_send_too_much_get_only_their_own_submissions_refused`, in `crates/protocol/tests/protocol/own_lane.rs`.
