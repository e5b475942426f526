# Full chunk stores used up the voters' wait for the time

## How it showed
In an independent check of the promises, a bucket's outage filled the chunk stores. A payment that was first sent two minutes later, just before the bucket was back, got the time at which they had filled.

## Cause
A validator without room votes for no batch with entries, so no tick behind one gets through. Yet it answered questions about clocks. So a quorum was answering, and all gave up waiting, [as they did with a hung disk](a-hung-disk-used-up-the-wait-for-time.md).

## Fix
It gives no such answer while it has no room, so this counts as a stall. Its own questions now show its peers how far its clock has come, which they may need for their ticks.
The entries that wait cannot keep the store full, since its budget covers all unordered chunks.

Counting no patience while the own tick lacks a certificate would cover more causes. But a needed voter whose lane is stuck would then never go on.

## Test
`full_chunk_stores_use_up_no_patience`, in the simulator.
