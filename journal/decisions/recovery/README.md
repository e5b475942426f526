# Recovery

How a validator avoids contradicting itself after a crash, a lost disk or a restored backup. The rules are under [restarts and recovery](../../../docs/internals/protocol.md#restarts-and-recovery).

## In force

**The disk**

- Votes are recorded in [a journal of our own, which is written twice](safety-records.md), because a database that rolls back would give the one wrong answer.
- [Peers keep a counter that shows an old disk](roll-back-recovery.md), and a validator that has forgotten votes abstains up to a horizon. [Each start draws a random name](old-disks-and-full-stores.md), so a roll-back also shows later.

**The witness**

- [A note off the disk exposes a snapshot](the-witness.md), and a journal that names its own file exposes a copy.
- [Every validator has such a witness](an-exact-witness.md), and no vote leaves before the witness has its stamp. [Only votes wait for it](two-writes-of-the-witness.md), so a payment waits for two of its writes.
- [Each witness retires the one before it](one-witness-at-a-time.md), and an empty witness waits for an operator. A disk that [has never had a witness](a-first-witness.md) also needs its peers' or its operator's confirmation.
- [A rehearsal says that it is one](a-rehearsal-says-so.md), and no address makes it so.
- [A resumed snapshot can still sign twice](a-resumed-snapshot-signs-twice.md), since the only fix delays every payment.

**What operators see**

- [Two processes with one key](a-key-used-twice.md) are noticed by their process ids.
- Each validator [sends its status with its heartbeats](status-page.md), so one status page shows all of them.

## Superseded

- [The first witness](the-witness.md) was optional, and trailed the votes. [An exact witness](an-exact-witness.md) reversed that.
- That all messages wait for the [exact witness](an-exact-witness.md) gave way to [two writes](two-writes-of-the-witness.md), and its unaided changes of place to [one witness at a time](one-witness-at-a-time.md).

## Measurements and reviews

- [What the fixes of 0.3.0 cost](../../measurements/what-the-fixes-of-0.3.0-cost.md)
- [Attacking the witness and the seal](../../reviews/attacking-the-witness-and-the-seal.md)
- [Attacking what runs ahead of the witness](../../reviews/attacking-what-runs-ahead.md)

## Bugs

[The bugs of this area](../../bugs/recovery/README.md) have a page each.
