# A lone gateway needed the right to read after a change of keys

## How it showed

An independent test of the gateway killed it while a batch was ordered and unanswered, replaced the account's keys by a charter, and started it with a new key. With only the right to submit, it never paid again.

## The cause

A start checked each stored batch under the newest charter, which lacked its key. The batch then passed for another gateway's, and had to be downloaded.

## The fix

A stored batch is known by its roots, under any number of seats that the cluster has had. Its signature needs no check, since only the log's proof makes it count.

## The test

`a_lone_copy_knows_its_last_batch_after_a_charter_has_dropped_the_key_that_signed_it`.
