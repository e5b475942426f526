# Two cleared copies of a converted outbox both paid

## How it showed
The documents admitted it, with no test. An independent review showed it on real processes: two copies of a folder in the format of 77a5a8b were cleared while neither paid, and then each paid the same key.
It also found that a cleared copy repeats, with no alert, what an original that still runs the old release pays after the 32,768 slots.

## Cause
Each conversion draws its own secret, so the other's seals may be a stranger's. Once a folder was cleared, such a payment only raised an alert, and in the end its own topic was not read at all.

## Fix
The log decides who goes on. A payment that a converted folder does not know makes it suspect unless a seal of its own is in an earlier slot. Until it has one it keeps reading its own topic, and reads that to a fresh head before
its first stamping. So a copy that was idle pays nothing, and of two that begin at once at most one goes on.

## Test
`of_two_copies_that_are_both_cleared_only_the_one_that_pays_first_goes_on` and the test after it, which both paid twice without the fix, and `of_two_cleared_copies_that_begin_to_pay_at_once_the_log_lets_at_most_one_go_on`.

## Cost
A stranger can force the operator's step until the first payment, and not only until the folder is cleared. It is still one step, and `--upgrade --ignore-imitations` at the first start spares it, as it does this whole check.
To refuse only the keys that were found would still let a stranger block any key that it can guess, so that stays a known issue. A converted gateway that never pays reads two topics, and writes a label every 32,768 slots.
The label of format 4 has one more field.
