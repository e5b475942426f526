# A payment that somebody foresaw

## How it showed
A stranger who knew a payment's key, topics and data sent its envelope for each likely head, before any was valid. The gateway's
own sending then expired, although all validators were honest. `Client::pay`, `submit --key` and Python's `pay` failed likewise.

## Cause
The retry cache answered with the early copy, and ordered no other (G8). The payer took that receipt as its answer, and never sent again.

## Fix
A gateway's envelopes cannot be foreseen any more: each gets a seal or a salt, which is made with its secret once the head is ordered.
And every payer that gets an early receipt sends the payment to another validator. If all answer so, it looks for the outcome at the expiry.

A first fix had the retry cache pass over early copies. That gave the same bytes two positions, against G8, and was undone after an independent review.

## What stays open
Take an envelope that is known before it is valid, and send it then to each validator that its payer may use. By G8 none of them orders it
again while its cache lasts, so it gets no valid copy. A payer cannot change it: other bytes are another payment, and both could count.
So for such an envelope G8 and G13 cannot both hold, as long as validators take any bytes. They could refuse a payment that is not yet valid,
but one that is behind cannot tell that from an honest payment, and would refuse those too. That was not built.

It needs a gateway's payment with 7 topics or within 10 bytes of the largest size, or another payer's with nothing random in its key, topics or data.
The payment then expires, with proof, and can be replaced. Nothing counts twice.

## Test
`gateway::foresight` in the cluster tests, `a_copy_that_comes_too_early_voids_nothing` in the node's, and
`test_somebody_who_foresees_a_payment_cannot_stop_it` in Python. `outbox/envelopes.rs` has the salt outlast restarts.
`nor_do_early_copies_at_every_validator` and `the_envelope_of_a_payment_with_the_most_topics_cannot_be_foreseen` are expected to fail.

## Cost
The salt is one more topic, of 10 bytes in the envelope, for each payment of a gateway that carries no seal.
