# Following without a seat

**Types keep a mirror out of every count to f + 1. Its log may begin at any block, and for a fresh batch it believes nobody's claim to have it.**

## The problem

babd862 had [mirrors](mirrors.md), but a review of the code found three faults. A mirror had a validator's number from n on, so it stayed out of a count only where somebody had remembered to check.
It had to begin at slot 0, which at 300 Mbps makes a new mirror useless for months. And in a run at 128 validators one of its mirrors had lagged, for no known reason.

All figures below are from the simulator, with delays of 1 to 10 ms, no limit on bandwidth, and one seed each. They compare rules, and say nothing of real links.

## Who is who

| option | verdict |
| --- | --- |
| Numbers from n on | It breaks when n changes, and the compiler cannot help. |
| A `NodeId` for every peer in retrieval | Retrieval would need its own table of seats, beside the mesh's, since a chunk's number is a seat. |
| **`Peer`, which is a seat or a mirror's `NodeId`** | Chosen. All that counts still takes a seat, so the compiler showed each place where a mirror had to be turned away. |

The feed's messages are no variants of the orderer's, for the same reason.

## How soon a mirror has a batch

babd862 asked for a block once f + 1 acks were in, and asked another validator after 500 ms. Now the validator that acks first is asked at once, and its block is kept until the acks say whether it is true.
If it has not come by then, the quickest signer is asked too, and more after twice that one's usual time. So asking early can never cost time, though it can double the bytes of blocks.

A source may claim any batch, and answer just before its timeout. Between validators that costs only a reader's time. At a mirror every payee waits behind that one slot, and any number of mirrors may lie.
So a fresh batch comes from its owner or from chunks, whoever claims to have it.

The time from a receipt to the batch at an honest mirror, over 100 batches of 30 KB:

| liars | rule | median | ninth decile | worst |
| --- | --- | --- | --- | --- |
| none of 7 validators | today's | 29 ms | 40 ms | 48 ms |
| 2 of 7 validators answer late | wait 500 ms for a block | 31 ms | 507 ms | 572 ms |
| | today's | 31 ms | 40 ms | 42 ms |
| 7 of 8 mirrors boast and answer late | believe claims to fresh batches | 31 ms | 51 ms | 646 ms |
| | today's | 31 ms | 40 ms | 51 ms |

What asking early gains by itself was not measured.

**What is still open.** The liars above had no batches of their own. With some, they are asked as owners, and the ninth decile is 608 ms. We had guessed that a poor forecast would keep them out, but that is forgotten in 4 s.
Resting a slow owner would not help against 42 that take turns. The remedy is to ask a second source for the oldest slot well before the timeout, and its cost must be measured on real links.

**Pushed chunks are not built.** They would save about one round trip to the k-th nearest voter. They need credit for bytes that nobody has asked for, and a buffer for chunks that are not ordered yet.
That is worth it only if payees on real links miss their target by about that much.

The cause of babd862's lagging mirror was not found. One candidate is that it took batches older than a second from other mirrors, behind a queue of up to 2.4 s, so that a mirror that had once fallen behind
could stay there. Today a batch is fresh for 10 s. That is a guess from reading, and was not tried on that build.

## Catching up

**A wrong guess.** We expected a mirror that is far behind to copy nine tenths from another. Of 12 MB it took 6.4 from there, because a source that has shown no rate is expected to have 1/n of the pace.
Expecting the whole pace of a mirror made that 8.3 MB. The rest goes to validators whenever the mirror has 16 requests open.

Waiting for the mirror instead would spare the validators altogether. But by the timeouts' arithmetic a lying mirror is not late at about 3 MB/s, which is a twelfth of the customer's log, so its victim would never catch up.
So the overflow stays. Validators serve it after fresh batches, and within what their votes leave. A batch over 512 KB never travels whole, so it always comes from validators.

## Beginning late

| question | options | choice |
| --- | --- | --- |
| Where does the log begin? | At the slot, or at its block. | At its block, since an attestation covers a whole block. So the store learns its start only once that block has come. |
| How is that block found? | Ask f + 1 validators, or walk back from the newest. | Walk back, 32 blocks at a time. It needs no new message, and all but the last few blocks are needed anyway. Downloading begins only after the walk. |
| What becomes of the index and the tree? | Sparse files, or an origin. | An origin. After a year a sparse index would look like a terabyte to any backup. A row's checksum still covers its true slot, so under a wrong origin it reads as damaged. |
| Where is the start kept? | A file of its own, or the list of losses. | The list, which is already written twice, watched and mended, and which says what is missed. |

## What was tried on it

1,060 seeds of `tidelog-sim --mirrors` kept every promise, before the change to a mirror's expected pace. In 1,000 of them, mirrors were started late 3,667 times and rolled back 5,203 times. A payee accepted 28,418 true lists of payments,
and proved a mirror faulty 2,006 times and a key 85 times. It was misled 44 times, each time by a stolen key together with at least `agree` lying mirrors, which is the exception that X15 states.
The stories found one fault, which was that `fsck` missed the safety records that a mirror never has.
