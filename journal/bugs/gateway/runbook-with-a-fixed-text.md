# The runbook for a lost outbox took an old slot for the head

## How it showed
Two testers found it independently, on real processes, after a rehearsal. In one run step 4 gave slot 1 while the log had 255. So the wait of step 5 ended at once, and a payment that was still under way was made twice.

## Cause
The step submitted a fixed text. A validator answers a retry with its first position, and a liar can keep such a receipt for later. A receipt proves a position, and not that it is recent.

## Fix
The step submits a random text, which no block can have had before.

## Test
`crates/cli/tests/cluster/gateway/runbook.rs` now rehearses that step first.

## Cost
None.
