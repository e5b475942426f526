# A read by topic ended in silence when too few signers kept up

## How it showed

An independent test of the gateway cut two of three mirrors off from the validators. `read --topic` exited with 0, without a payment that the third mirror had sent to it.

## Cause

While that page waited for attestations, the read asked a lagging mirror too, and took the end of its stream for the end of the log.

## Fix

A page's blocks have the validators' acks, so they prove that the log goes on before anybody attests to them. A read no longer ends before such a block. It fails after its timeout, and names the signers that are missing.
A gateway's page that is cut short names at least that proven length as `retrieved`.

Failing as soon as a page is still held would be simpler, but one mirror is often a moment ahead of the others.
A read that is not current, and that has met only lagging mirrors, is still as old as they are.

## Test

`a_read_by_topic_does_not_end_at_signers_that_lag_behind_a_proven_block` in `client/tests/answers/stale_ends.rs`.
