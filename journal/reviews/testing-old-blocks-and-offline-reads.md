# Testing the blocks' budget and offline reads

An independent test of [the budgets](../decisions/storage/budgets-for-blocks-and-indexes.md) and of [the archive that proves itself](../decisions/reading/an-archive-proves-itself.md) ran real processes under load, on a machine with a load of 150 to 700. Its bucket was a small S3 server in memory. The times below say little about speed.

## What broke

**No validator signed a checkpoint over archived rows.** Retrieval may not wait for the archive, so it took an old root for unknown. Unlike an old block, that root was never fetched for a later try.
In a cluster without mirrors, a read by topic from an old slot then failed after 15 s, at every try. It needed no fault, only a restart and an earlier read that had brought the old block into memory. Without that block, the code happens to ask for a recent checkpoint instead.
By the code, each such collection also stayed open for good, and 16 of them would have displaced those for new compact receipts.

Maintenance now fetches an old root for the next request. That request comes 1 s later among 4 validators, and 16 s later among 128, so the prover of an old slot also asks for a checkpoint over all that it has retrieved.
Only that second change would not have been enough, since a peer's budget may be smaller than the prover's. On the same folders, the read then took 0.7 s.

**An offline read passed a part of the log off as all of it.** The log had 2,709 payments, and each of these reads ended with status 0 and no word on standard error:

| the copy | payments read |
| --- | --- |
| had all batches, and the first third of the proofs | 601 |
| had all proofs, and the first third of the batches | 616 |
| lacked a shard's pack from 30 s before the end, and had the archive of a shard that ended long before | 1,938 |

An interrupted `aws s3 sync` leaves the first of these. The read ended where the shorter section did, and the earliest end of any shard excused every hole in the last minute.
Now a read goes to the last slot of which the archives have anything. It may end sooner only behind a part that itself ends within a minute of that slot, so all three fail and name the slot.
To fail at every hole would have been simpler, but then nearly every copy of a running mirror would end with an error. An offline mirror that lies can still end a read anywhere, so the reader always says before which verified slot it has ended.

## What held

Three clusters of four validators ran with `blocks_mb = 1` and `whole_log_mb = 18`, one of them with three mirrors and a handover. They grew to between 20,000 and 40,000 slots, so pieces of all three indexes left the disks. Under load, each went through:

- about 30 kills within 30 ms of the put of a pack of blocks or a piece of an index
- wiped disks with their buckets kept, and one with its bucket emptied too
- a deleted `losses/list`
- the loss of all pieces of the indexes, and of every seventh pack of blocks
- a bucket that hung for 15 s, and one that answered with another validator's packs

Afterwards the nodes that were asked gave the same log, with each of about 7,000 answered payments once and at its position. Old receipts verified, and `fsck` passed. An account whose last batch lay in an archived block paid at once, also while the bucket hung.
Each mirror's bucket then gave the whole log offline, also that of the mirror that had been wiped, and the offline mirror put nothing.

Statements over random periods were made from the copy of a mirror with two shards, across three handovers. Some blocks there had been acked in one epoch and attested in the next, and were completed later. Each statement either failed, or had exactly the payments of its period.

A cluster of c7995528 with 4,395 blocks was cut over, and started with `blocks_mb = 1`. One validator was killed four times meanwhile, and another was then wiped. That one gave the 11,785 old entries as c7995528 had, and `fsck` passed at all four. This log was too short for a piece of an index to leave.

## What was not shown

- A gateway on an empty folder got through a third to a half of the log in a minute, and was not watched to the end. It answered the keys that it had reached rightly, and the others with 503.
- A validator that restarts while its bucket hangs does not vote, since that bucket was also its witness. So this says nothing about a start's need of old blocks.
- Power cuts and a liar's miscoded batch are left to the store's own tests. No offline mirror was made to lie, but for the packs that it was given.
