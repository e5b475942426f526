# A test restarted a validator whose folder was still locked

## How it showed

`one_payment_among_thousands_has_a_small_receipt_also_after_a_restart` failed once in three runs of all tests: the new start found the data folder locked.

## Cause

A stop then waited 3 s for the disk's threads and 1 s for the port's, and then stopped short, which is as safe as a crash. The end of the process frees the lock.
The node's tests restart a validator within one process, where such threads go on and hold it. An independent review got the same failure in 3 runs of 3 by delaying a sync for 6 s. The run that first failed did not record how long its stop took.

## Fix

After a stop that took a second or more, the tests wait until the folder is unlocked, as a supervisor waits for the process to end.
A quicker stop must still have freed it, and a lock that is never freed still fails the test.

## Test

The same test, whose assertions are unchanged.
