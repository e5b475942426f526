# A tail that had missed a page was not carried on

## How it showed

An independent test of the clients, run by a model, had a follower with an invented payment take one page from a gateway of 0.4.0. The next gateway compared its kept tail, but left those slots out of the tail that it returned. Nobody told the follower afterwards.

## Cause

That tail ended before the read's first slot, and only adjoining slots were joined.

## Fix

The comparison reads on to the read's first slot, if one tail can span that far.

Behind a round robin, Python's request with a tail always reached the gateway of 0.4.0, and its retry without one the new gateway, so no tail was ever compared. Python now offers the tail again before it gives that up, and drops a page that a new gateway has served without it.

## What it cost

Such a request reads the pages in between once more. At a gateway of 0.4.0, Python is refused twice before each page.

## Test

`a_tail_that_has_missed_some_pages_is_carried_on` and `test_behind_a_round_robin_with_such_gateways_each_tail_is_still_compared`.
