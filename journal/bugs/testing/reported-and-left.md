# Three limits that were reported as bugs, and break no promise

Independent reviews of 77a5a8b named these. Each is real, and is unchanged. The promises that are named here are those of 77a5a8b.
A fourth report, of [delays that keep growing](../network/growing-delays.md), was a bug.

## Liars can make a slow lane's payments expire

Within their quotas they can [shorten a payment's life](../../../docs/upgrading.md#unsigned-payments) to under a minute, and a lane that takes longer has all its payments expire.

The lane is not starved: its batches are ordered however late they are, and their bytes are saved (G5). That a payment is ordered *before it expires* is
[expressly not promised](../../../docs/guarantees.md), and no system without a bound on delays could promise it. What is promised holds: a gateway's key "becomes `saved` or `expired`", the latter only on proof,
and an expired payment never counts (G13). So the payer can safely pay again, through a faster validator. The expiry is what bounds a reader's memory. Plain bytes have none.

## Payees can fall behind

A verified read by topic [waits for f + 1 downloads](../../../docs/payments.md#reading-by-topic). At 128 validators on swinging links, a payee at the best one had a p99 of 41 s, and it grew.

G14 promises that such a read is complete, and says that "the proof waits until f + 1 validators have downloaded those slots". No read has a deadline, and a validator may delay one.
Each slot is still served in the end (G10), a current read is never stale (G4), and saving does not wait. The wait cannot be shorter: f signers may all lie, and only those who have a batch can sign its index.
The lag grows for as long as fewer than f + 1 links carry the whole log. A payee that cannot wait can verify the whole log at one fast validator, or read its topic on the word of a validator that it trusts.

## A gateway's disk fills fast

Its default is [used up in 5 minutes](../../../docs/gateway.md#the-disk) at 50,000 payments a second.

A key's answer never changes, is given with no validator in reach, and holds the payment and its proof. So [the record cannot be smaller](../../decisions/gateway/outbox.md#why-a-record-is-not-smaller) than that answer, and a test
checks that it is no larger. A full outbox keeps to its budget, says 429 and still answers known keys, as promised. The bug was that it told no operator, and [that is mended](../gateway/pending-fills-the-outbox.md).
