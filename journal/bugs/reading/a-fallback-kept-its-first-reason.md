# A fallback kept its first reason

## How it showed
A review of [the fallback to whole batches](../../decisions/reading/falling-back-to-whole-batches.md) found it by reading. If one mirror came back and another went down meanwhile, the alert went on naming the first as missing and the second as attesting.

## Cause
The reason was written once, when the fallback began.

## Fix
Each probe of the signers that fails now renews the reason. It logs a warning only if a signer fails of which that fallback has not warned, so a flapping mirror fills no log.

## Test
`a_follower_that_checks_whole_batches_names_the_mirrors_that_are_missing_now`, in the client.
