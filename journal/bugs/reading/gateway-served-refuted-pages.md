# A gateway served pages that it had proven false

## How it showed
A long poll failed with "discard…", and its retry got 200 without the hidden payment. In a second form, another read proved both liars faulty, and two seconds later a kept cursor still served their invented payment.
An independent test of reads beside lying mirrors, run by a model, found it.

## Cause
A cursor's entries were judged once, when they were read ahead. Nothing compared them with what the client learnt later.

## Fix
Each page passes `Delivery::review` as it is cut. If a signer was convicted, a contest has begun, a claim was refuted or view keys have come, the cursor drops what it has read ahead, and reads that again. See [the decision](../../decisions/reading/late-check-of-a-client.md).

## What it cost
Those slots are downloaded again, once for each such event.

## Test
`a_refuted_page_that_was_only_read_ahead_is_read_again` in `gateway/tests/reads/refutations.rs`, and `a_page_that_is_refuted_before_it_is_taken_is_read_again` in `client/tests/answers/late_check.rs`.
