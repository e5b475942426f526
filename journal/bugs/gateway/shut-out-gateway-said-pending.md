# A gateway that no node admitted called its keys pending for ever

**Found by** an independent test of the operator's tools.

## How it showed

A charter struck a payer off, whose gateway was listed at the ports with `member`. The gateway took new keys, and answered 504 and then `pending` without end.

## The cause

The handover that strikes the payer also shuts its clients out, so the gateway never got the proof. It knew that every node denied it, but only `/readyz` used that.

## The fix

While its home denies it the right to submit and no other node grants that, a gateway answers as one that is cut off: 503 for new and pending keys. It keeps those, and pays them if it is admitted again.
To let a former client fetch the proof instead would not have helped a gateway that was merely taken off the lists.

An independent test of the fix then stopped the home, which lifted the denial. Now only a node that admits the gateway does that.
A home that is down first [took another fix](struck-gateway-whose-home-was-down.md).

It tries its right every 10 s, so it can take keys for that long. `cut_off` still needs proof, and the alert is `GatewayCannotPay`.

## The test

`a_gateway_that_no_node_admits_takes_no_key_and_calls_none_pending`.
