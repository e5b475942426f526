# A verdict that was found missing was not listed as a loss

## How it showed

Of 1,500 histories with a damaged validator, the slowest took 131 simulated seconds to converge. Its validator had nothing on its
list of losses, fetched nothing, and yet gave no cue, until the scrub came round. For a large log that can take a day.
The simulator found it.

## Cause

`log/index` had been deleted while the validator ran. Restoring reads only the verdicts in it, and stops at the first that is missing.
A read of the whole slot lists that as a loss, but a read of its verdict only named the file as damaged. So nothing was repaired, and no
search began. A validator with nothing else to restore went on giving the cue.

## Fix

`WholeLog::judged` lists the slot too (rule S5).

## Test

`a_verdict_that_is_found_missing_is_listed_as_a_loss`, in `store/tests/store/whole_log.rs`
