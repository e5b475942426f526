# A payment that somebody foresaw

## How it showed
A stranger who knew a payment's key, topics and data sent its envelope for each likely head, before any was valid. The gateway's
own sending then expired, although all validators were honest. `Client::pay`, `submit --key` and Python's `pay` failed likewise.

## Cause
The retry cache answered with the early copy, and ordered no other. The payer took that receipt as its answer, and never sent again.

## Fix
Once the log has reached a payment's validity, the retry cache passes over a copy from before it (rule E4).
A liar, or a validator that is behind, can still give the early receipt, so every payer then sends again, to another validator if it may.

## Test
`gateway::foresight` in the cluster tests, `a_copy_that_comes_too_early_voids_nothing` in the node's, and
`test_somebody_who_foresees_a_payment_cannot_stop_it` in Python.

## Cost
G8 and G13 contradicted each other here, and G8 gave way: an envelope that was ordered too early can get a second position at the
same validator. Only that one is valid. Plain bytes, and payments that were ever valid, keep their one position.
