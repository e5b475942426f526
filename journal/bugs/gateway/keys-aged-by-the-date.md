# A wrong clock forgot young keys, or kept the outbox full

## How it showed

An independent review started a full gateway with a clock that was 25 hours ahead. It forgot a key that was 9 s old, and paid it again.
One outcome that was written under such a clock kept the outbox full until that date, even with `--keep-hours 0`.

## Cause

A key's age was the difference of two dates.

## Fix

The outbox has a time of its own, which advances with the monotonic clock while a gateway runs, and is written down every 10 s. It can only be too
slow, which keeps keys longer. An outbox with dates goes on from its newest one, or from today if that is earlier, and no record counts as later than the start.

## Test

`a_full_outbox_is_not_ready_and_forgets_no_key_whatever_the_date` with a real process, and `limits.rs` and `first_format.rs` in `crates/gateway/tests/outbox`.

## Cost

A full outbox that was down for a day is still full. An idle gateway writes a small record every 10 s.
