# A tail that had missed a page was not carried on

## How it showed

An independent test of the clients, run by a model, had a follower with an invented payment take one page from a gateway of 0.4.0. The next gateway compared its kept tail, but left those slots out of the tail that it returned. Nobody told the follower afterwards.

## Cause

That tail ended before the read's first slot, and only adjoining slots were joined.

## Fix

The comparison reads on to the read's first slot, if one tail can span that far.

## What it cost

Such a request reads the pages in between once more.

## Test

`a_tail_that_has_missed_some_pages_is_carried_on`.
