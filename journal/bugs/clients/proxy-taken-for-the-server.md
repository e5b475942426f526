# Python took a proxy's error for the server's refusal

## How it showed

A tester, on real processes, restarted a gateway behind an HTTP proxy while a payment was under way. The proxy answered 502, and `Gateway.pay`
raised `Refused`, which means "no for good". The payment was then saved, in 3 of 3 runs.

## Cause

The package took every status but 429, 503 and 504 for the server's last word. Some proxies answer 404 while they have no server, and then
`status` would have called a paid key unknown.

## Fix

408 and 502, which no server of ours says, are tried again like 503. So are 404, 410 and all from 500 on, unless they come as a problem
document, as all of the servers' own do. That holds for `Gateway` and for `Client`.

The Rust client and the commands were read for the same fault. They speak gRPC, whose library turns these statuses into codes that they
count as "unavailable". Python's `stream` does the same.

## Test

`clients/python/tests/test_proxies.py`. All eight cases of a proxy's error failed without the fix.

## Cost

An address at which some other web server answers 404 gives `TimeoutError`, which quotes that answer, and not `Refused` at once.
