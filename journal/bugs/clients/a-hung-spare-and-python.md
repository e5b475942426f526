# One hung spare made a Python follower fall behind without end

## How it showed

An independent test, on real processes, stopped validator 1 with SIGSTOP under 500 transactions a second. After 90 s a follower of validator 0 alone
had 44,900 of 45,000. One of validators 0 and 1 had 7,950, and one with `timeout=20` had raised `TimeoutError`. Nothing wrong was returned.

## Cause

Validators take turns of 10 s at a read, so that a liar cannot draw it out. The hung one had 20 s to answer, and then the sound one gave one page.
By then the turn was over, and nothing remembered who had been silent. With a timeout of 20 s or less, one attempt took all of it.

## Fix

- A validator that is asked only for a change, at a turn or on an idle log, may send nothing for 2 s. The limit is on silence, so a page on a thin link has as long as before.
- One that was silent is passed over, and a thread asks it in the background, one request at a time. Once it answers, its turns have the full 20 s, until it is silent for all of one.
  So a liar cannot keep a reader from an honest validator that is slow to begin, or that is back.
- Time that is lost on spares counts neither against the timeout, nor against the turn of the one that answers.
- A read of slots that are known to exist does not hurry the next validator once the present one has had none of them for 5 s. It could time out before the background request ends.
- With several validators, one attempt of a read counts for at most half of the timeout, once in a call. So a second validator is asked even if the timeout is short.
- After an attempt that ran out while its answer was still arriving, the time of f failed attempts at others does not count, three times in a call. A hung spare used to get the longer attempt that the sound
  validator had earned, and used up the timeout with it. So a page that took 45 s on a thin link never arrived.

Leaving a silent validator out for a fixed time was rejected. A short time costs a stall again and again, and a long one leaves the reader with a validator that withholds.

In the same test all followers now keep within 100 transactions, at each look over 150 s.

## A first version that was worse

It cut every attempt of a read to half of the timeout, to leave time for a second. Another independent test found what that broke with timeouts under 40 s.
An answer that needed more than half, to begin or to arrive, timed out beside a spare that hung or refused. And a follower stayed for ever with a validator that withheld the log,
since the honest one was slow to begin. Now no attempt is cut short: `grace.py` only decides which time is not counted.

A further independent test found that after a turn that two liars had wasted, the log seemed idle, and the sound validator was left without being asked. A look back then timed out. It is now asked first, unless its own last page was empty too: the next test showed that a liar whose empty pages each take a whole turn was otherwise left only by chance.

## Test

`clients/python/tests/test_hung_spares.py` and `test_slow_answers.py`.

## Cost

While a spare hangs, a reading client has one more thread and connection for it. A spare that takes over 2 s to begin an answer misses its first turn, and those that come before the background request has ended.
With several validators and a timeout under 40 s, a read that gets nowhere fails up to half of the timeout later, and 10 s at most.
A liar that floods looks like a thin link. If the only other validator in the list hangs, a read now fails after about 11 minutes instead of 3, with the default timeout.
`submit` still gives one validator 20 s, since asking a second can save plain bytes twice.

## What is left

A call asks one validator at a time, so several that hang in a row can use up its timeout before it reaches a sound one. Shorter attempts broke slow answers, as told above,
and not counting f attempts would make a short timeout meaningless. Asking several at once would mend it for reads, and has not been built.
`test_a_call_gets_past_f_validators_that_hang` shows it.

An answer that needs more than the fourth attempt, which has 80 s, still times out beside a hung spare. Without that limit it arrives, but then a liar that floods
can hold the call for days where it used to fail. `test_an_answer_that_takes_minutes_arrives_beside_a_hung_spare` shows it.

That test also found a follower that never got a page of 30 s, beside a validator that was cut off. The other's empty page ends the call, and the next call begins with 20 s again. To keep the earned time across calls
would let a liar that floods earn long attempts while the log is idle, so it was not built. `test_a_page_that_needs_two_attempts_arrives_beside_a_validator_that_is_behind` shows it.

Two things cost only time. A spare that sends a byte now and then is not silent, and holds a reader for 20 s at each of its turns.
On a thin link, a hung spare is waited for between the attempts of the sound validator, so a page that takes 45 s arrives after 205 s.
