# A charter cancelled a pending payment that its payee could read

**Found by** an independent test of the clients, run by a model, on real processes of 0.4.0.

## How it showed

A payment to a party, with one more topic, was pending while a charter set `refuse_other_topics`. The
gateway signed a cancellation in its place, though nobody had asked for one.

## Cause

Sealing checked the topics again, and every refusal became a cancellation. The reason for that, that
the payee could not read the payment, held only for some.

## Fix

A pending payment is sealed despite a refused topic if another party can read it, and none of its topics
has lost its owner. To check topics only when a key is taken would be simpler. But a payment to a firm
that the charter has just dropped would then count, sealed so that its payee can never open it. Such a
payment, and one that is too large to seal, is still cancelled. It costs nothing.

The first fix took an empty list for one in which a topic has no owner. But anybody could read by that
topic in the clear, so the first list of parties shut a second payee out of a saved payment. An
independent review, run by a model, found that. Such a payment is cancelled, as before.

## Tests

`a_pending_payment_that_its_payee_can_read_is_paid_though_the_next_charter_refuses_a_topic`, beside
`a_pending_payment_that_the_next_charter_refuses_is_cancelled`, in `crates/chain/tests/chain/sealing.rs`.
