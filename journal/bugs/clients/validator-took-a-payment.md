# A validator said "paid" to a gateway's client

## How it showed
An independent test of the clients gave Python's `Gateway` a validator's port. `pay` returned a position, though no payee saw a payment, and `status` called paid keys unknown.

## Cause
Both ports have `POST /v1/transactions`, with answers of the same shape. The validator ignored `Idempotency-Key`, and the package took any problem document with the status 404 for an unknown key.

## Fix
A validator refuses that header with 400. The package believes an answer only if it [names the key](../gateway/answer-about-another-key.md).

## Test
`a_validator_refuses_a_payment_that_is_meant_for_a_gateway`, and `test_wrong_addresses.py`
