# Python gave a token to validator 0 if none was named

## How it showed

A tester found by reading that `Client(cluster, token="…")` shows the token to validator 0. At every firm but one that is another firm's validator, which could then submit in the victim's name.

## Cause

`node` was 0 by default. The commands already refuse a token that names no validator.

## Fix

A token without `node` raises `ValueError`. The firm of validator 0 must now write that number too.

## Test

`test_validator_0_is_not_shown_the_token_of_a_client_that_names_no_validator`, in `clients/python/tests/test_credentials.py`. Seven calls in older tests now name validator 0, and assert what they did.
