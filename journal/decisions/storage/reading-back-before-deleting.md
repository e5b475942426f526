# Reading back before deleting

## The problem

A mirror or shard copies its slots to its bucket within seconds, and deletes them from its disk hours
or days later. It deleted whatever the catalogue listed. An independent test of copies, run by a model,
flipped one bit in the bucket or emptied it, and
[the node then destroyed the last sound copy](../../bugs/storage/last-sound-copy-was-deleted.md).

A search for every place that deletes for the archive's sake found six, and none of them read first:

| what was deleted | on the word of |
| --- | --- |
| a mirror's segment, and a shard's | the catalogue |
| a validator's segment, spilled chunks, old blocks, and a piece of an index | the put's answer, unless it was a second copy |
| the chunk of a clean batch | a row of the log's index |

## Options

| option | verdict |
| --- | --- |
| List the folder before deleting. | It finds an emptied bucket and no flipped bit. The mirror already did so, and lost data all the same. |
| Compare entity tags. | A server computes the tag at the put, so it says nothing about a later flip. |
| Read back only what was copied ahead. | It is the cheapest fix for the reports, but leaves two rules. A folder or a server that loses a fresh put would still cost the last copy. |
| Read through the readers' path. | That codes every batch again. It would also catch a forger, who can as well delete the pack a moment later. |
| **Read each pack, and compare the bytes with those that would be put.** | Chosen, as `Packs::secure`, for all roles and sections. |

A pack with any damage counts for nothing, even for its intact frames. That repeats up to 4 MB, and
means that no name ever has to be excused for a lost neighbour. The damaged pack stays in the
catalogue, since striking it would forget thinned slots that only it has.

For the chunk of a thinned batch the rule could have relied on the reading at the time of thinning.
It reads again, since the chunk may be the only sound copy by then. The price is that such chunks can
no longer be dropped while the archive is down.

## Wrong guesses

- The first version asked the catalogue before every put. With the archive down, that left the
  catalogue's root among the failed reads, whose pauses grow to 25 s, so uploads resumed later than
  before. It now asks only if the disk's root shows a pack near those slots.
- A failed read of a listed pack was first to be waited out. But a crowded shard repeats no failed read
  of a pack, so it would have waited for ever. The slots are put again instead, which can cost one
  needless pack for each outage.
- A mirror's packs first spanned several segments, and each was read again for every one of them. With a
  budget of 16 MB that made 679 MB for 100. Its packs now end with their segment, as a shard's always did.
- The new scrub first ran on the thread that copies. A slow log has tiny packs, of which one step read
  49, so by arithmetic a distant bucket would have fallen minutes behind. It has its own thread, and a small pack
  of proofs or of a shard counts for 100 KB.
- An idle mirror has thousands of tiny packs for one segment, and reading them would have held up its
  copying for minutes. So it copies its new slots after every 64 packs.

## Finding damage while it can be mended

Reading back protects the disk's copy. It does not mend a bucket whose mirror has no budget, and no
slot that has already left a shard. So one scrub, `CopyScrub`, now reads a shard's packs, a mirror's
copies and its three sections of proofs, at 2 MB a second each.

It is no part of a search or of the first pass. Those exist for a validator's cue, and a mirror would
otherwise read a day of its bucket after each bad sector of its disk. A bad pack of proofs is struck
from the catalogue, since that is what has it gathered again. Offline readers go by names, and so still
use what is left of it.

## What it costs

Real processes took 200 transactions of 500 KB in 40 s, with a budget of 16 MB. The table has what each read
from its section `log`. The test server's entity tags are no MD5, so both releases read each put back once for
that reason, and those 100 MB are left out.

| role | 0.4.0 | now | puts before and now |
| --- | --- | --- | --- |
| a mirror | 0 MB | 101 MB | 31 and 208 |
| a shard | 0 MB | 89 MB, which is what had left its disk | 200 and 200 |

So it is one download for each byte that leaves the disk. A validator reads each pack that it puts once, which
is 1/k of the log by default. That was not measured, and neither was time, since the machine was busy. A mirror
with a budget of 512 MB or more has segments of 16 MB, and so gets one more put for each of those.

A mirror with a distant bucket then caught up far more slowly, until it had [several packs in flight](packs-in-flight.md).

A validator that downloads also reads its whole log from its disk once more, as its chunks are evicted.
An eviction that copies chunks, and each repair, takes one more sync. No commit does.
