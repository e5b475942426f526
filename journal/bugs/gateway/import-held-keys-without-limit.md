# A waiting import held keys without limit, and raised no alert

## How it showed

An independent test of the operator's tools upgraded a gateway whose import found nobody to read from. Every payment got 504, "still pending", while all metrics were those of an idle gateway. Another test showed that such a key could be paid a day later, for the second time.

## The cause

Requests waited for the search with no limit, before anything counted them.

## The fix

A group of requests waits 5 s at the most. It then gets 503 and counts as refused, for which `GatewayRefuses` pages.

## The test

`a_key_that_waits_for_an_import_is_refused_and_counted`.
