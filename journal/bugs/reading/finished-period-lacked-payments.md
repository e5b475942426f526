# A finished period lacked payments

## How it showed
A read of a period that had ended 0.3 s ago succeeded without payments that were saved 5 s before that end. The leader's clock was 1.5 s late, and one mirror was cut off.
An independent test of a payee's reads, run by a model, found it.

## Cause
The barrier's block was dated before `until`, so the period counted as open. The reader discarded the length that the barrier had proven, and made a plain read, which ends wherever its source lags.

## Fix
A read of an open period goes at least to the barrier. If `until` has passed by the reader's clock, it waits up to 10 s for the log to reach it, and otherwise fails with `TimeLags`, which is 503 at a gateway. Kept cursors follow the same two rules.
The first rule alone would have passed the reproduction. But the late leader can still date new payments into the period, so the reader would again have taken an open period for a finished one.

## What it cost
A read of a period that has just ended waits for the leader's clock. A reader whose clock is over 10 s ahead of the log fails for an `until` between the two. Three tests had validators whose clocks stood days behind the reader's, and now use an end that is in the future for both.

## Test
`a_source_that_lags_ends_no_period_that_the_log_has_yet_to_reach` in `client/tests/answers/time.rs`.
