# The runbook for a lost outbox paid one twice, and another not at all

## How it showed

An independent review followed it with two payments in doubt. One was taken for paid, since another firm had used its key. The other
was paid anew, and once more when the old machine came back.

## Cause

The steps matched by key alone. They also took all of the old gateway's payments to expire, but one that was never stamped does not. And they counted
from a length of the log that nobody had proved.

## Fix

The first step disables the old gateway for good. The wait counts from a proven slot, the read must run to its end, and a match needs the key, the data and the
old gateway's own topic. The page says that the new gateway does not know the old keys.

## Test

`crates/cli/tests/cluster/gateway/runbook.rs` follows the steps, with the page's own commands. One payment is paid, one is on its way, and one was never sent and has a twin at another firm.
