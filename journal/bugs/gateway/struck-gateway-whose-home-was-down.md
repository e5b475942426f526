# A struck-off gateway said pending if its home had gone down first

**Found by** an independent test of [the fix for a gateway that no node admits](shut-out-gateway-said-pending.md).

## How it showed

A gateway's home was stopped, and it paid through the others. A charter then struck its payer off. It took new keys, and answered 504 and then `pending`.

## The cause

Only its home's denial counted, since the others also deny a gateway that is listed only at its home. That one must keep its keys pending while the home is away.

## The fix

The denial of any validator that has admitted it since its start counts too, while no validator admits it. To know such a validator in time, it tries its right at up to three others from its start, every 10 s until one agrees.

To count every denial would have turned each outage of a lone home into 503. To go by the validators that have carried its batches would have left out an idle gateway and a standby.

## What it costs

A gateway that is listed only at its home makes up to three refused calls every 10 s. Its polls of the chain already reach other validators.
One that no other validator has admitted since its start still cannot tell that it is struck off before its home is back.

## The test

`a_gateway_whose_home_is_down_takes_no_key_once_the_others_have_shut_it_out` fails without the fix.
