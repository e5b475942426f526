# A spare did not cut off a key that had never paid

## How it showed

An independent test of the gateway started a spare on an account without payments. The earlier key then paid all 20 of its payments.

## The cause

A spare took over only from a term with a lower key, and such an account has no term.

## The fix

Without a term, it takes over if the account lists a lower key.

## The test

`a_spare_cuts_off_an_earlier_key_that_has_never_paid`.
