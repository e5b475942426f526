# A gateway that convicted the signers of a tail answered 503 for good

## How it showed

An independent test of the clients, run by a model, sent a tail with an invented payment to a new gateway that heard the honest mirror at once. The payee got "try again later" at every try, and was never told to discard.

## Cause

The gateway convicted both liars while it read the tail, and so had too few signers to finish. It had delivered nothing itself, so it knew of no refutation.

## Fix

If a tail cannot be read because its signers are proven to have lied before its end, the answer is 409 with its first slot, as the export's is.

## What it cost

None.

## Test

`a_gateway_that_convicts_the_signers_of_a_tail_tells_whoever_holds_it`.
