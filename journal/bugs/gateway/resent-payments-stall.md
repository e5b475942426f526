# Resent payments stalled the gateway

## How it showed
After its validator hung or died, or after a restart, a busy gateway left payments pending for minutes, and took gigabytes of memory
and disk. While fewer than f + 1 validators kept up with the log, a resent payment was not answered at all.
An independent review found it.

## Cause
- Each payment whose first copy was not its receipt's fetched a receipt of its own, and asked home first, for 5 s.
- A restart sent the payments of a group in the order of a hash table, so that no two shared a proof.
- The search read by topic only, whose proof waits for f + 1 downloads.
- There was one search for all payments, which settled none until it had found all, and began anew after a failure.

## Fix
Each validity is searched on its own, page by page, from the validator that gave the receipt. While the topic's proof is late, the same slots
are read whole, from a validator that has them. First copies in one slot share one receipt and one download of the batch, from which
their proofs are cut. Payments are sent again in their first order.

To answer with any valid receipt would need no search, but would give a position that readers do not see.

## Test
`gateway::searches` and `a_first_copy_is_given_once_one_validator_has_downloaded_it_and_no_other_before` in the cluster tests,
and `after_a_restart_payments_are_sent_in_the_same_order`.

## Cost
While topic proofs are late, a gateway or `Client::outcomes` downloads whole slots, from a payment's first valid slot to its copy.
