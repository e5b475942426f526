# Questions about keys took a gateway to gigabytes

## How it showed
An independent stress test asked about keys on 800 connections. The gateway went from 47 MB to over 2 GB.

## Cause
A request gave up its turn once it had read its batch, and queued again to code it. So every waiting request held a batch. A receipt's transaction was also a slice of its batch, which it kept in memory.

## Fix
One turn lasts from the read to the end of the coding, also if the caller hangs up. A request that needs the log drops what it has read before it queues for that. The transaction is copied. The same load now peaks at 273 MB.

## Test
`questions_about_many_keys_at_once_hold_few_batches`, which took 613 MB before and takes 154 MB
