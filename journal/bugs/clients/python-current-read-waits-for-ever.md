# Python's current read through a gateway ignored its timeout

## How it showed

An independent test of the clients cut two of three mirrors off. `Gateway.read(topic=…, current=True)` with a timeout of 20 s had neither ended nor raised after 90 s.

## Cause

It proved the end once, and then polled plain pages until it got there. Each empty page was a success, so no timeout applied.

## Fix

It raises `TimeoutError` once it has got no further for a whole timeout.

## Test

`clients/python/tests/test_stalled_reads.py`.
