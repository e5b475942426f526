# A low estimate of a downlink held itself down, and reading stood still

## How it showed

In an independent review two of four validators were paused for 1.5 s under load, and a third was then killed. Saving went on, but for 40 to 55 s
none of the three survivors retrieved a slot, on loopback. A gateway's payments waited up to 58 s.

## Cause

The fourth validator took the overdue stamps for a queue, and its estimate of its downlink fell to 0.15 MB/s. Its peers limited their sockets to that,
saw their chunks wait behind their own limit, and reported them as held up. That counts as a queue, so the estimate could not rise while the
load lasted. Requests for the chunks that only this validator had waited behind its slowed downloads.

## Fix

Chunks are timed only from when the socket's limit has let them all go (B2). That is counted tick by tick, at three quarters of the peer's estimate, since a socket can lag
so far behind it. A first fix allowed only for the bytes that were left, and so called a long backlog held up halfway through (2 MB at 0.15 MB/s after 6.9 s). Dividing
the whole by the newest estimate would do the same as soon as that rose.

The estimate still collapses at such a pause. In two runs with the first fix, the validator then needed 15 and 17 s to read again. [Another cause](socket-that-slept.md) was found later.

## Test

`chunks_that_wait_only_for_the_limit_of_a_low_estimate_do_not_keep_it_low` and the three tests after it, in `net/tests/pacing/turns.rs`.

## Cost

A shallow queue that only holds chunks up is noticed later, by four thirds of the time that they take at the estimate. [The runs on shaped links](../../measurements/costs-of-the-bug-fixes.md) at n = 16 include the first fix. It was not run at n = 128.
