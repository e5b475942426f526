# Attacking the catalogue and the shards

This is an independent test of [the archive's catalogue](../decisions/storage/a-catalogue-for-the-archive.md) and of [shards](../decisions/reading/shards.md), on real processes. It lost no share, hid no payment and got no false attestation.
It found two faults that stop or wear out a mirror, and both came from reading the code and then pairing two ordinary things.

Each cluster had four validators and budgets of 16 to 18 MB, so that packs were made within seconds. A gateway paid one payee under load, and each answer was recorded.
After each fault, three reads had to give every recorded payment at its position: through the shards, through the coordinator, and of the whole log. In most runs a payee also followed the log throughout. The machine's load was 90 to 500 on 32 cores.

## What broke

### A mirror that lost its last shard repaired itself for ever

A coordinator archives the leaves of its slots without their batches. Once it has no shards, it fetches each batch and archives that too, so the archive has two good copies of the slot.
A read took the first by name. If that was the leaf, the slot counted as damaged and was fetched again, which pushed other repairs into the archive.

With 61 MB of payments and no load, the archive had 94 MB, then 163 MB after 24 s, and 260 MB after 22 s more. The search never ended. Reads were right throughout.
The existing test removed the last shard of a mirror that had no budget, so that mirror archived nothing.

A read that finds a leaf alone now looks for the batch too. The first two versions of the test passed without this fix: their segments held one slot, so each repair replaced the pack of its leaf.
On real processes, the archive of a like run now stays at 45 MB for 56 MB of payments, and the search ends.

### An outage of the bucket let repairs crowd out new batches

A shard whose archive is down cannot say which slots it holds. After any restart the coordinator asks, waits for 10 s, and then has every slot fetched again.
Those repairs filled the last quarter of both shards' budgets, which could not drain. The mirror stopped within 16 s of its coordinator's restart, under a load of two small payments a second, and stood still until the bucket was back.

| option | why not |
| --- | --- |
| The coordinator waits until each shard has answered. | A bucket that is gone for good would keep its slots from ever being fetched again. |
| A shard takes no repairs while its archive has an alarm. | One unreadable pack is an alarm too, and a slow bucket is none. |
| **A shard takes no repairs above 13/16 of its budget.** | Chosen. A shard whose archive keeps up stays within one segment of 12/16. |

In the same run the mirror now keeps up throughout the outage. The slots that were given up are still fetched and archived a second time afterwards, which is [a known issue](../../KNOWN-ISSUES.md).

### A shard's token was said to be of a node that has left

The client rightly did not show it to the coordinator, but gave that reason. It now names the shard.

## What held

| what was tried | outcome |
| --- | --- |
| A bucket refused 309 puts of `catalogue/root`, delayed 58, lost the answer to 55, and dropped 52, of which 12 landed late in spite of their conditions. Nodes were killed meanwhile. | All four validators gave the cue once the bucket was well. |
| Then one validator's bucket was put back while it ran. Another got an old disk and an older bucket. A third was wiped beside an old root and two thirds of its packs. Two shards got the last two faults too. | After their cues, a wiped mirror got the whole log from those three validators alone, and `fsck` passed at each. |
| All validators' keys changed while a shard was down. A shard was put back while its coordinator was wiped, and both shards were wiped while it restarted. | All reads were right. |
| A fifth seat was added while a shard was dead, and removed while the other hung. A shard was wiped beside a bucket without a root. | The same. |
| A shard's disk was full, also at its start. Bits were flipped in every segment, note and pack of both shards, and one archive was deleted. | The same, and the shard went on by itself once it had room. |
| Two shards had swapped folders, or shared a prefix. | A shard refuses the other's folder. Of a shared prefix one says whose it is, and stops at its budget. |
| One mirror had a dead shard, and the other a hung one. | A statement, a gateway's read, Python and receipts were right. |
| A coordinator and its shards were locked with tokens. | A reader with the coordinator's token got everything through the coordinator. |

Eighteen cases of `checks/promises` about storage, power cuts and mirrors ran with the seed 2282033881. `cutback` and `unreadable` broke because the check's own files were updated during the run, and passed a flag that the older program lacked. With matching files and the same seed, both held.

The cases `mirrors`, `dead-mirrors`, `lying-mirrors`, `miscoded-for-mirrors` and `hiding-mirrors` also ran with two shards for each mirror, in a copy of the check, with the seed 3464176082. In `mirrors`, each shard took all the faults of a mirror on its own schedule.
`hiding-mirrors` broke at first: its proxy left the true root in an unjoined page, so the payee got the true proof, refused the false attestations, and could prove nobody faulty. With a proxy that takes the root out as well, it held, and so did the others.
After the fixes, `mirrors` and `miscoded-for-mirrors` held with shards again, with the seed 1200551837.

## What was not tried

- An upgrade from c7995528 on real processes, and any archive with more than one folder or volume. Only the store's tests have those.
- A real S3 server. The bucket was a mock with entity tags and conditions.
- The export through shards, certificates at shards' ports, and a load that is known to park batches.
- `checks/promises` itself still has no case with shards.
