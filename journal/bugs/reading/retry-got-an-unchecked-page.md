# A retry of a read got the prefix of a request that had been cut short

**Found by** an independent test of the clients.

## How it showed

One HTTP read timed out. Python then returned 2,400 of a finished period's 4,800 payments, with no error. A read with `current=true` likewise got `"current": false` and an old `retrieved`.

## The cause

A page waited in its cursor during the check for a fork. If the request ended then, the cursor was kept with it. The guards against stale prefixes looked only at checked pages, and the retry filled its page from the other.

They also asked the reader whether the period was over. It can learn that without returning a page, and the cursor's prefix was then an earlier one.

## The fix

A cursor holds no unchecked page. If a request ends during the check, its cursor is not kept. To teach each guard about that page would have left the next guard to forget it.
That the period is over is noted together with the prefix that says where.

Such a retry begins its read anew. One that ends at any other moment still goes on where it was.

## The test

`a_retry_does_not_get_the_prefix_of_a_request_that_ended_in_the_check_for_a_fork`. The second cause was found by reading, and has no test.
