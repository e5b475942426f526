# An idle gateway did not notice that it was shut out

## How it showed

A gateway without the right to submit was ready until a payment had waited for 14 s. An independent test of the operator's tools also cut a standby off from all validators, and `can_pay` stayed 1, so that no alert fired in 400 s.

## The cause

Only a payment tried that right. The gauge also ignored the probe of `/readyz`.

## The fix

Every 10 s a gateway opens an empty submission at its validator, and at all others if that fails. One that only reads asks for an empty page. A failure sets `can_pay` to 0, and a denial also fails `/readyz`.
We did not let it order a barrier, since every idle gateway would add slots to the log for ever. So in a log that stands still, the gauge falls only once a payment waits.

## The test

`an_idle_gateway_is_not_ready_without_its_right_or_its_validator`.
