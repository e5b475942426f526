# A bucket that hung stopped a validator from serving anybody

## How it showed

An independent review reasoned it. In the test, eight peers ask for a recent chunk that the validator never voted for, while its bucket
does not answer a listing. Another peer, who wanted only a block's hash, was still waiting after 60 s.

## Cause

Requests that need the archive have threads of their own. But to tell whether a request needs it, the ordinary threads listed the archive.
They also did the validator's own look-ups before a download, which can list it too.

## Fix

That is now told from the cache alone, and a request whose folder is not cached goes to the archive's threads. Look-ups have two threads of their own.

## Test

`a_bucket_that_hangs_in_a_listing_stops_only_those_who_need_it`. No test covers the threads for look-ups.

## Cost

Two more threads.
