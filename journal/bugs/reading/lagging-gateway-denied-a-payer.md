# A lagging gateway called a listed payer unknown

## How it showed
A gateway that was paused during a charter answered `payer=NAME` with 400, which ends a Python follower.
An independent test of a payee's reads, run by a model, found it.

## Cause
It went by the charter at hand.

## Fix
It refuses a name only after `Client::look_for` has proven its epoch to be the newest, and answers 503 if it cannot.

## What it cost
A mistyped name costs a barrier.

## Test
`a_gateway_with_an_old_charter_calls_a_payer_unknown_only_after_it_has_proven_that` in `cli/tests/cluster/readers/stale.rs`.
