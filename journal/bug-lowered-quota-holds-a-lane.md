# A batch from before a lowered quota holds its lane (open)

## How it showed
[An earlier review](attacking-the-speed-changes.md) reasoned that a batch which was accepted under a high quota, and gets its votes under a low one, stops its lane for 200 s. A unit test now shows it.

## Cause
Voters charge the whole batch to the new rates, and the next one waits until it is paid for.

## What was considered
To forgive a lane's first batch after a lowering would give the same to the liar for whom the quota was lowered. The owner could void the batch and seal it in parts, but its clients were told a root and an index,
and the parts would take just as long at the new rates. Nothing is lost, and clients can use another validator.

## Test
`a_batch_from_before_a_quota_was_lowered_does_not_hold_up_the_next`, which is expected to fail.
