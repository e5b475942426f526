# One hung spare made a Python follower fall behind without end

## How it showed

An independent test, on real processes, stopped validator 1 with SIGSTOP under 500 transactions a second. After 90 s a follower of validator 0 alone
had 44,900 of 45,000. One of validators 0 and 1 had 7,950, and one with `timeout=20` had raised `TimeoutError`. Nothing wrong was returned.

## Cause

Validators take turns of 10 s at a read, so that a liar cannot draw it out. The hung one had 20 s to answer, and then the sound one gave one page.
By then the turn was over, and nothing remembered who had been silent. With a timeout of 20 s or less, one attempt took all of it.

## Fix

- A validator that is asked only for a change, at a turn or on an idle log, may send nothing for 2 s. The limit is on silence, so a page on a thin link has as long as before.
- One that was silent is passed over, and a thread asks it in the background, one request at a time. Once it answers, its next turn has the full 20 s.
  So a liar cannot keep a reader from an honest validator that is slow to begin, or that is back.
- Time that is lost on spares counts neither against the timeout, nor against the turn of the one that answers.
- With several validators, the first attempts of a call that submits nothing take at most half of the timeout.

Leaving a silent validator out for a fixed time was rejected. A short time costs a stall again and again, and a long one leaves the reader with a validator that withholds.

In the same test all followers now keep within 100 transactions, at each look over 150 s.

## Test

`clients/python/tests/test_hung_spares.py`.

## Cost

While a spare hangs, a reading client has one more thread and connection for it. A spare that takes over 2 s to begin an answer gets only some of its turns.
With several validators and a timeout under 40 s, a read gives each less time to begin than it did.
`submit` still gives one validator 20 s, since asking a second can save plain bytes twice.
