# A block's stale time made a spare pay twice

## How it showed
An independent test of the gateway suspected it, and real processes confirmed it. Payments waited through an outage of 25 hours, and were then ordered with the time of its beginning. A thief signed 80 batches with a false gap of 30 hours in their middle.
A spare on an empty folder then paid a key again, 72 s after its first answer.

## Cause
An earlier key's signed times were believed as far as the blocks' times bore them out, less ten minutes. But a block's time only says that it was ordered no earlier. The age of a key needs the opposite bound.

## Fix
Blocks' times no longer date any key.

| other options | why not |
| --- | --- |
| Date a batch by the block of a later batch. | That can be just as stale. While most clocks are late, any number of blocks are. |
| Leave out the largest leap of the log's time. | A liar can split a leap into steps, and a thief can put batches between them. |
| Rely on [voters to keep times fresh](../../decisions/time/voters-keep-the-time.md). | That needs right clocks, and does not hold for what 0.3.0 has ordered. |

## Cost
A spare on an empty or young folder [must again hold the account's whole chain](spare-could-not-hold-the-chain.md), or be given `--stolen-since`. Otherwise it answers 503, and says so.

## Test
`an_earlier_keys_times_are_not_believed_whatever_the_logs_time_says`, among the chain's.
