# A retry with fewer topics was described wrongly

## How it showed
An independent test of the clients repeated `submit --json` with fewer topics. It printed the retry's topics, and with `--lines` an `id` that is in no log.

## Cause
Such a retry is answered with the earlier payment, but the command described the envelope that it had made itself.

## Fix
It describes the transaction in the receipt. A receipt for every line would be slow, so the gateway sets `differs` in the outcome of just those retries, and only their receipts are fetched.

## Test
`a_retry_with_fewer_topics_describes_the_payment_that_counts`
