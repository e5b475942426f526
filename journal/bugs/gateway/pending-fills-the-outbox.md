# One pending payment filled the outbox, and a full one called itself ready

## How it showed

In an independent review, one payment that stayed pending made the outbox refuse all others, and the next start took forgotten keys for pending.
A gateway that refused every payment for lack of room answered `/readyz` with 200, and logged nothing.

## Cause

`pending/` was deleted only from its old end, and nothing kept a key from being forgotten while its first record was still there. Readiness did not look at the budget.

## Fix

Once most of `pending/` is settled, what is left of its first segment is written again at the end. The same is done before a segment of the history is forgotten, so no record
of its keys stays behind. While the outbox is full, moved or outdated, `/readyz` says 503 with the reason, and a gauge, an alert and a line in the log say so too.

## Test

`limits.rs` in `crates/gateway/tests/outbox`, `a_full_outbox_is_not_ready_and_forgets_no_key_whatever_the_date`, and the alerts' own test.

## Cost

A load balancer that goes by `/readyz` also keeps retries of known keys from a full gateway.
