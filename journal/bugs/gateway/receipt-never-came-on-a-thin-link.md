# A paid key was never answered on a thin link

## How it showed

Two independent tests of the clients let a gateway drop a batch of 1 MB, behind a link of 400 kbps. Every request for its key then timed out.

## The cause

The batch was downloaded within the request. That ends after 15 s, so each retry began anew.

## The fix

The download is a task of its own, which a retry joins. It starts only once it has one of the four turns, so callers that hang up leave no queue behind. The last 16 results are kept apart from the other batches, since new payments would push them out before the retry came.

## The test

`a_dropped_batch_that_takes_longer_than_a_request_gives_its_receipt_to_a_retry`.
