# A stall ended the overload, and so halved the next leader's time

## How it showed

Our own run of the story of false claims with 500 seeds had one stall of 7.3 s, against a bound of 6.

## Cause

Leaders get twice their time while processors are overloaded. Slow processors are idle while no block comes, so the overload ended during the stall, and the validators gave up on an honest leader that had just begun.

## Fix

The doubled time also holds for the 10 s after an overload.

## Cost

A leader that dies in those 10 s is replaced about a second later.

## Test

`leaders_keep_the_time_that_an_overload_gave_them_when_it_ends` failed before. `SEED=335` plays that one history of `false_claims_stop_an_overloaded_cluster_for_six_seconds_at_most_in_every_history`.
