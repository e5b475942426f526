# A shared outbox

*This page describes commit babd862, which was never released.*

**Gateways that share an outbox agree on two things for each key, its envelope and its outcome, and each is one conditional write in PostgreSQL.** Two of them carry
20,000 payments a second with a median of 100 ms. A key takes 120 bytes, where the aim was 100. docs/shared-outbox.md says how to run them.

## The problem

A folder is the only record of which keys are taken. If its machine is lost, applications must stop retrying, and somebody must look for each payment in doubt in the log.
Replicating the folder ourselves would mean a second consensus protocol, with its own failover and its own runbook. A bank already runs PostgreSQL with both.

Gateways need little from it. A payment that is sent twice counts once, so they need not agree on who sends it. That makes leases a matter of speed alone: no clock and no pause can break a promise.

## A row for each payment, or for each group

Each design ran in `pgbench` on one connection: a million payments of 320 bytes in groups of 200, with three commits a group (accept, stamp, settle). These were sketches of the statements, with no
receipts and no standby, on PostgreSQL 15 in memory. Sizes are after a vacuum. The machine had 32 cores and **a load average of 210 to 260**, so trust the bytes, and only large differences in speed.

| design | payments a second | write-ahead log, bytes a payment | table and indexes, bytes a key |
| --- | ---: | ---: | ---: |
| One row for a payment, which is inserted, stamped and settled | 33,000 | 1,655 | 825 + 99, of which most is free for reuse |
| **A row for a key that never changes. Drafts, validity and outcomes by the group.** | 74,000 | 629 | 76 + 40 |
| The same with a hash index, as an exclusion constraint | 89,000 | 615 | 76 + 38 |
| The same with an index on 8 bytes of the key | 89,000 | 600 | 76 + 28 |

The first is the obvious one, and writes every payment three times. In the second a payment costs one insert, and all else is shared with its neighbours. Its price is a harder
statement for settling: two gateways can bring outcomes for overlapping parts of a group, so the group keeps the set of its open numbers, and each outcome gets what is left of that.

**None reaches 100 bytes.** PostgreSQL takes 28 bytes for any row, the digests and the number take 48, and a B-tree of random keys is about 70% full. We expected a hash index to save a quarter
of the index, and it saved 2 bytes. Half a key in the index saves 12, but at 20,000 a second two keys of a day would share those 8 bytes about once in twelve days, which needs a second mechanism that almost never runs.
Packing old keys into large rows would get under 100, but then no single index says that a key is unique. Partitions by time have the same flaw. We kept the one index, and forget keys by reading the table in steps.

## What a failover can undo

| trap | what we do | what the tests showed without it |
| --- | --- | --- |
| Two gateways stamp one payment | The stamp is conditional, and each sends what the row then says. | "one key has two envelopes" in the log of the test that kills gateways |
| A user's default turns off the wait for the standby | Each session turns it on. | After a promotion the gateways found that commits were lost, and stopped. |
| A commit whose wait is cancelled **reports success**, with only a warning | That warning ends the connection before the result is read. | An envelope that the standby lacked was handed out for sending. |
| Others can see such a commit | What is read is used only after a write of our own, which the standby gets later. | An outcome was told while the standby was frozen. |
| Two gateways take the same keys in opposite orders | Keys are inserted in sorted order. | The test that offers them so failed. |
| A write that timed out commits later | Each connection is a new owner, and adopts from the last as from a dead gateway. | not tried |

The plan knew that a cancelled commit is visible to others. It had missed that the gateway whose commit it is hears "done".

Every write is a single statement with a short result. With a transaction of several, a gateway that hangs in between would hold the locks on its keys, and retries at the other gateway would wait for it.

## Who sends what

The simplest rule has no leases: every gateway sends whatever has been pending for 3 s. We did not build it, since it multiplies the load by the number of gateways just when the log is slow. A plain heartbeat has
the opposite fault: a gateway that reaches the database but no validator would keep its payments for ever. So there are two leases, for being alive and for getting outcomes, and only a gateway that gets outcomes relieves one that does not.
Both run on a counter in the database that gateways move on by their own monotonic clocks. The age of keys does too.

A gateway was killed three times and frozen three times with 300 to 9,400 payments pending. The other had settled them all after 2.6 to 3.0 s, at a load average of 280. With the standby away for 44 s, two gateways said 503
and held three connections throughout. A payment was answered 0.2 s after the standby was back.

## The whole gateway

`cargo bench -p tidelog --bench gateway -- --shared 2 --rate 20000`, three runs of each row, on a quiet machine of 32 cores. Four validators, the primary and its synchronous standby all share that machine and its disk.
Each run compares every answer with the log.

| outbox | gateways | offered a second | for | saved a second | median, ms | 99th percentile, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| folder | 1 | 20,000 | 8 s | all | 47, 58, 74 | 137, 162, 197 |
| PostgreSQL | 2 | 20,000 | 20 s | all | 100, 92, 115 | 237, 131, 159 |
| PostgreSQL | 1 | 50,000 | 8 s | 41,400, 43,100, 46,300 | 464, 906, 567 | 1,691, 1,462, 783 |
| PostgreSQL | 2 | 100,000 | 6 s | 52,400, 74,700, 73,000 | 2,004, 1,300, 1,307 | 5,442, 2,130, 2,283 |

At 20,000 a second each gateway took a fifth of a core. A payment took 119 to 120 bytes for its key, 1 for its outcome, 360 for its receipt while that is kept, 340 while pending or not yet vacuumed, and 1,110 of write-ahead log.

**Not measured:** these runs are short, so the index was in memory, and no vacuum or forgetting of keys was under way. A day at 20,000 a second has an index of 70 GB. A gateway writes on one
connection, so with an index that is not in memory it will get about as many payments a second as the disk does reads, one at a time. Nor had the standby any distance from the primary.
