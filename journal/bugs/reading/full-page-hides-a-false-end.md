# A full page ended a stale read as if it were complete

## How it showed

An independent test of the nodes restarted a mirror that was cut off, with 8.4 MB of a longer log. `GET /v1/log` answered 200 with `next` equal to `retrieved`, after 84 of 104 transactions. Rule O8 requires 503.

## Cause

The refusal came only when the next page was asked for. An HTTP answer that was full of bytes, out of time or out of its rate never asked.

## Fix

The HTTP handler checks for a false end after its loop, however that has ended.

## Test

`a_full_page_does_not_hide_that_a_mirror_has_not_caught_up` in `cli/tests/cluster/readers/lagging.rs`.
