# One application's slow reads held up another's

## How it showed

An independent stress test ran 60 slow gRPC reads at a gateway with `--via`. Another application's read of one payment took 19 to 28 s, or got 503.

## Cause

Each slow read kept its request to the validator open. The untaken pages used up the gateway's one budget for answers there. All applications also shared the 64 places for reads.

## Fix

A gRPC read runs as a task. Once it has waited 250 ms for its application, it closes its requests, and it opens new ones when it goes on. A read that does not follow keeps the end that it had, so that it does not chase the log.
Closing after every page would be simpler, but would cost quick readers a round trip for each. Each credential now has its own 64 reads.

## Test

`reads_that_one_application_leaves_untaken_hold_up_no_other` in `cli/tests/cluster/readers/gateway_limits.rs`.
