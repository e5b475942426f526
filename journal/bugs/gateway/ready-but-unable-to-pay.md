# A gateway that could not pay said that it was ready

## How it showed
An independent test of the gateway took away its right to submit. Every payment got 504, and `/readyz` stayed 200.

## Cause
Readiness was a list of foreseen faults, and a moving log.

## Fix
It also goes by progress. Once a payment has been pending for 14 s, for whatever reason, `/readyz` and the log say so, with the last trouble that its batches have met. A gateway with too much pending is not ready either. The metric `can_pay` comes from the same function. A gateway with nothing pending does not learn that it has lost a right.

## Test
`a_gateway_whose_payment_is_stuck_in_a_moving_log_is_not_ready_and_says_why`
