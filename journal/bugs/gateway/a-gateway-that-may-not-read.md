# A gateway that may not read

## How it showed
A gateway with `--via` a validator that only votes was restarted with a payment in flight. That payment stayed pending for good,
while new ones were saved. `/readyz` said 200, and no alert fired.
An independent review found it.

## Cause
Only a read of the log shows the first copy of a payment that was sent twice, and the one validator that the gateway could use serves none.

## Fix
The gateway asks every 5 s whether it may read. While its validator only votes or denies that, and all others that it may use deny it, it
refuses new payments with 503 and the remedy, and so do `/readyz` and the alert `GatewayCannotRead`. What was pending before is finished
once it has access. `GatewaySearchStuck` pages for any payment whose search takes five minutes, also while others are settled.

## Test
`a_gateway_that_could_not_search_says_so_and_takes_no_new_payment` in the cluster tests, and the alerts' own test.

## Cost
A firm whose validator only votes can pay through a gateway only with access to another validator. A start waits up to 1 s for the first answer.
