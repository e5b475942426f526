# A standby on a thin link never got its first batch

## How it showed

An independent test of the gateway started an empty folder on 5 Mbps. After 92 s it had downloaded 57 MB of a chain of 9 MB, and had no batch.

## The cause

It gave up on a download after 2 s, and doubled its patience. It then asked for the list again, and that quick answer shrank the patience back to 2 s.

## The fix

Batches have a patience of their own, which only a batch shrinks.

## The test

`a_batch_that_takes_long_from_every_validator_arrives_although_lists_come_at_once`.
