# A standby with fewer `--keep-hours` paid twice

## How it showed

The manual warned of it. An independent check of clients' requests against the promises showed it: a standby with 1 hour paid a key again that a gateway with 24 had paid two hours before.

## The cause

The retention was a setting of each process, although applications rely on it for the whole account.

## The fix

Each writer states the account's retention in its term, and every gateway keeps the longest that it finds. [The design](../../decisions/gateway/how-far-back-a-history-reaches.md) has the details.

## The test

`a_standby_with_a_shorter_retention_keeps_the_writers_promise_and_passes_it_on`. The simulator's gateways now forget keys, and start and restart with different retentions.
