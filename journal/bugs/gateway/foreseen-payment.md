# A payment that somebody foresaw

## How it showed
A stranger who knew a payment's key, topics and data sent its envelope for each likely head, before any was valid. The gateway's
own sending then expired, although all validators were honest. `Client::pay`, `submit --key` and Python's `pay` failed likewise.

## Cause
The retry cache answered with the early copy, and ordered no other (G8). The payer took that receipt as its answer, and never sent again.

## Fix
A validator refuses a payment whose validity begins after the first slot that it has not ordered. Whatever it takes lands in that slot or later, so its retry cache never has an early copy, and G8 and G13 both hold.
It keeps nothing for what it refuses. The libraries send that again, there or elsewhere, and the rest of the request is taken.

A liar can still order a copy too early. A payer that gets such a receipt sends the payment to another validator, and if all answer so, looks for the outcome at the expiry.

A first fix had the retry cache pass over early copies. That gave the same bytes two positions, against G8, and was undone after an independent review.
A second gave each payment of a gateway a secret salt, which left out those with 7 topics, and all other payers.

The refusal first learnt how far the log was only once the retry cache had been read, which that review found too. Until then a restarted validator called every payment too early, also the retry
of one that it had saved, and each new block waited in memory. It now knows that from its first moment.

## Test
`gateway::foresight` in the cluster tests, `nor_do_early_copies_at_every_validator` and its neighbours in the node's, and `test_somebody_who_foresees_a_payment_cannot_stop_it` in Python.

## Cost
A validator that is behind a payment's head refuses it until it has caught up. A payment that was counted from a false head now waits for its validity, or times out, where it got a useless receipt at once.
The salt is one more topic, of 10 bytes in the envelope, for each payment of a gateway that carries no seal.
