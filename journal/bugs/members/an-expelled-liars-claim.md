# An expelled liar's claim still counted, and new disks restored nothing

## How it showed
An independent test upgraded a cluster from 190bdfcc. One validator claimed that a billion slots were released, and was expelled. Its successor could not reach one peer, and then a second validator made the same claim.
That peer counted f + 1 claims, and all soon believed it. The honest validators then replaced their disks in turn. Each gave its cue with empty stores, and none of 86 saved transactions could be read.

## Cause
There were two. Retrieval kept claims by seat, and forgot none when a seat changed hands. And a release cancelled every debt below it, so one wrong number was enough to lose everything.

## Fix
**Retrieval forgets what a seat's former key has said.** The same mistake was in the verdicts "unclean", "invalid" and "mended", and in the block hashes that anchor a backfill. Two successive liars could have made a reader take a sound batch for invalid.
The orderer, a mirror's follower and the collection of checkpoints already began their tallies anew in each epoch.

| when to forget | why not |
| --- | --- |
| When the retriever enters the epoch | That was the first guess. But the mesh admits the new keys earlier, as soon as it has the proof. |
| Drop all messages in between | A validator whose orderer is halted would stop serving chunks. |
| Forget everybody | A newcomer would lose the legacy ends that it has just heard, guess its own, and download the log. |
| **When the mesh changes a seat's key, and only that seat** | Chosen. |

**A release no longer cancels a debt.** It only lets the retrieved slot stand for its share. A new disk used to skip the download if a release reached as far as its loss, and a lost pack below a release was not missed. Both exceptions are gone,
so a number that is too high costs a download and no data. That also mends a cluster that has already believed one: its validators withhold their cues again until they have the slots.

**The log bounds the legacy slots.** No earlier program made a block with a table of accounts, or one of a later epoch. From the first such block on, neither a release nor a legacy end counts, and what they have excused is owed again.
Without that, a false release would have let verdicts replace the chunks of every future unclean batch. The numbers themselves stay as they are, since peers rely on them never falling.

## What is left
f liars beside a new disk are more than f faults, and can still give that disk a false legacy end, which all then confirm. The new disk cannot tell this from the case in which it was itself a signer, one honest peer names the true end, and a liar names 0.
Believing the higher number is the safe choice. It now costs a download up to the cut-over, and no longer one of the whole log.

In a cluster that has believed a false release, a liar's unclean batch from before the cut-over can be kept as chunks by some and as a verdict by others. Honest batches are not affected.

## Test
`former_holders.rs` in the protocol's tests, and the last three tests of the store's `legacy.rs`.
