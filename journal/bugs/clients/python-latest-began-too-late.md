# Python's `follow("latest")` missed what was paid after the call

## How it showed
An application called `follow("latest")`, sent an order and then iterated. It never got what was saved in between. `read` was alike, and a first request that was retried through a restart of the gateway also moved the start.
An independent test of a payee's reads, run by a model, found it.

## Cause
Both were generators, so they asked for the latest slot at the first iteration.

## Fix
The call asks before it returns (`pager.py`). If that request had to be repeated, it also asks where the log reached the time of the call, and begins at the earlier of the two slots. Passing that time as `since` would have been simpler, but a fast clock would then hide payments that are saved after the call has returned. Raising an error would have broken the promise that calls outlast a restart.

## What it cost
The call now blocks, and can raise. After a retry, a slow clock brings some payments from before the call.

## Test
The two `test_latest_…` in `clients/python/tests/test_pager.py`.
