# One lagging validator made clients deny what a charter had done

## How it showed

Independent tests of the clients let a client with the founding file reach only a validator that had missed a charter. A read said that the log has no time, a gateway called its payer unknown, and `verify --renew` passed a forged receipt as fresh.

## Cause

All three asked for later handovers, and took a single answer with none for proof that there are none.

## Fix

`Client::look_for` is the one way to learn that no charter has something. Before it says so, the keys of its newest epoch must sign a barrier that answers a new challenge. Otherwise it fails as unavailable.

Counting a quorum of answers would need no block. But those answers are not signed, and a client with `--via` or a token can ask only one node. The cost is that these denials need a log that moves.

## Test

The three tests `a_validator_that_missed_a_charter_cannot_…` in `cli/tests/cluster/readers/lagging.rs`.
