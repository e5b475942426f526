# A follower with a period misjudged errors

## How it showed

An independent test of the clients found that `read --follow --since` waited in silence with another cluster's file. At locked ports it exited if its own validator was down for a moment.

## Cause

The search for the period had its own loop, which judged the summed-up error of each round: it gave up on any denial, and on no lie.

## Fix

The search uses the plan of the read itself, so a follower fails exactly when every source has denied it or lied. The two other lists of passing errors became `Error::may_pass`, so Python also outlasts a stored proof that is being fetched again.

## Test

`a_follower_with_a_period_…` in `client/tests/answers/time.rs`.
