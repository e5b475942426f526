# The receipt of an imported key changed between answers

## How it showed

An independent test of the operator's tools asked twice for a key that was pending in the earlier outbox and in the log. After a charter, the receipt had other acks.

## The cause

The outbox had no receipt for it, so one was fetched for each request.

## The fix

The first one is kept in `receipts/`. It is no record in `imported/`, because 0.3.0 would not start on a record that it does not know.

## The test

`a_receipt_that_the_outbox_lacked_is_fetched_once`.
