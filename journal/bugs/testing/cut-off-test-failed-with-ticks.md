# The test of a cut-off home failed with ticks

## How it showed
When the log got its time, a payee of one topic no longer asked its cut-off home first. [The cause was not found](../../reviews/attacking-agreed-time.md#two-earlier-failures), and the test was moved to protocol 2.

## Cause
The test was wrong. Without ticks home's log was empty, so it answered at once. With ticks it has slots, and a page of a topic needs a checkpoint over them.
A validator gathers one only while a client waits (C3), which is why giving it 4 s beforehand had changed nothing. Once it was cut off it could get none and stayed silent, so the client rightly passed it over.

## Fix
The test now cuts home off from one real cluster, under the present protocol. It reads a topic there first, so that home has a checkpoint. A second test leaves that out.

## Test
`a_payee_that_polls_is_paid_all_the_same` and `a_payee_is_paid_while_its_home_waits_for_a_checkpoint`.
