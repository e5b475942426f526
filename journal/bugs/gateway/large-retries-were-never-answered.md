# A large retry with a fresh deadline was never answered

## How it showed

An independent test of the limits, run by a model, retried 30,000 saved payments in one request, in no particular order and with a later deadline. Each try ended after 60 s with no answer.

## Cause

Such a retry is compared with its payment, which takes the coded batch. Sixteen batches were kept, so nearly every key coded one again. All of that ran inside the minute for which a request may wait to be accepted.

## Fix

The retries of a whole group are compared in the log's order, after it has been accepted, so each batch is loaded once. The limit of a minute applies to each batch. Coding stays, since it proves that the folder's bytes are that slot's. The same request took 9.5 s in a development build on a busy machine.

## What it cost

None.

## Test

`retries_that_differ_load_each_batch_once_whatever_their_order`, which counts the bytes that the gateway reads.
