# Ending releases

**Every voter keeps its share for good, and a new disk restores only its own shares. Validators learn from each other which slots earlier programs may have released, so the upgrade needs no operator.**

The negotiation [was deleted later](../agreement/deleting-old-mechanisms.md#the-legacy-slots), once a cut-over bounded those slots.

## The problem

[Restoring by chunks](restoring-by-chunks.md) says why a lost disk must not cost the whole log, and why that ends releases. That build was never released, and could drop the old formats.
This one must open the archives of 77a5a8b and 190bdfcc. In those, a liar's released batch has no chunks left, and lasts only through the verdicts and recodings of the q signers.

Releases had also just shown another hole. An independent review found by reading that a liar could pass on q acks for a prefix that ends inside a block. A test confirmed it, and that was mended first.

## Which slots are legacy

A signer with a new disk must get its verdicts back, and a lone chunk does not tell it whether a batch is unclean. So it needs two numbers: a slot beyond which nothing was released, and a slot below which it need not wait for chunks.

| option | why not |
| --- | --- |
| The operators write the longest release, with its acks, into the cluster file. This was the design. | It takes a step at every firm, and a validator that refuses to start without it. 77a5a8b kept no acks, so its number could not be checked. A number that is too high loses data. |
| The first block of the new program marks the end. | Nothing tells that block from an old one. A restart opens no generation, and signed batches begin only when somebody pays. A marker would be a new kind of header. |
| Ask q peers for their releases, and take the longest. | The first guess, and wrong. Up to f honest validators may have deleted chunks for a release that none of the q knows. |
| **Each validator names how long its log was at the upgrade, and the k-th highest bounds every release.** | Chosen. Any release had k honest signers. Liars can move the number only within the honest ones. |

The second number comes from three sources, and each was added for a case that the others leave stuck:

- The word of f + 1 is the usual one. It also mends the [old known issue](../../bugs/storage/no-release-after-an-upgrade.md) of an upgrade while f are down.
- A liar can have released only a few. Under 190bdfcc one peer's q acks were then enough, and an existing story showed that dropping them would weaken G10. So the acks on the old disks are shown to peers, and nobody stores new ones.
- 77a5a8b kept none. There it is enough that q have retrieved the slots. For a validator that downloads only later to count, its end must be able to rise to that of the cluster. As first built this was unsafe, since [an end could fall again](../../bugs/storage/a-legacy-end-that-fell.md).

What is left is a release of 77a5a8b that at most f have heard of, while a signer is away. The cue then waits, as it did before.

## Departures from the design

- **Mended batches are still recoded.** The code must stay for legacy slots, so stopping would add a stored form and a branch, and delete nothing. It would also be unsafe: a validator's legacy end can rise after it has judged a slot, and it would then count as a keeper without a recoding. Nothing new rests on recodings.
- **A clean batch can need a full share.** A liar may code a batch correctly and commit to false fingerprints. Nobody can then make a chunk with both paths. One chunk with one path would need a tag to show that the batch is clean. k chunks show it by themselves.
- **A validator that downloads restores by chunks too,** beyond the next 4,096 slots. Otherwise its cue would wait for a download that may take years. It then keeps those chunks twice.

## What it costs

- Nothing is deleted from an archive. A validator that only votes keeps 1/k of the log even where all others download, and one that has lagged keeps its chunks of that time beside its log.
- While its archive is down, a validator fills its chunk store and stops voting for batches. Releases used to make room.
- Each restored share is read back from the archive once, so restoring into a bucket moves the bytes twice.

## A story that it tipped over

Fewer messages moved the simulator's random stream, and a story about thin peers began to fail. Retrieval has no part in it. Every seed begins by overloading those peers, and hedged offers then kept them
overloaded: with the test's seed for over 25 s. Owners now wait before they hedge to a peer that is behind with earlier offers (D3). After 10 s, 13 of 16 seeds have recovered, where 7 had. That was not measured on real links.

## Full shares were asked for too late

One round in six asked for them, and the first such round came after 1.55 s of pauses. A read without checkpoints waits for the evidence of each thinned unclean batch in turn. An independent test replaced every disk
twice, turned f validators off and let one download. Reading a log of 60 MB, with about 18 s of a liar's batches in it, then took 196 s. A search for a batch that is known to be unclean now also asks in its second round.
The same test then took 74 s, with another validator off. The machine was busy both times. What is left is that such a read still fetches evidence one batch at a time.

## Shown

In the simulator, with 16 validators, k = 6 and a log of 6 MB in batches of 100 KB. The bytes are those of all answers to the new disk, blocks included.

| who has the batches | fetched | kept |
| --- | --- | --- |
| one validator | 1,067,296 bytes, or 18% | 1,027,814 bytes |
| nobody | 6,107,439 bytes, or 102% | the same |

On real processes, with folders that the released programs wrote:

- Seven validators of 190bdfcc ordered 16,373 slots while one sent invalid and mended batches. They released and thinned those, and were killed. The liar stayed away. After the upgrade the six others only voted, and each got an empty disk in turn.
  Each retrieved just the 16,373 legacy slots. A last new disk then read the first 400,000 entries, which cover the liar's batches, exactly as 190bdfcc had, and 20,000 later ones.
- The same held for four validators of 77a5a8b with 90,000 entries. That program has no liar built in, so its mended batch is tested only on a stored folder.

The machine was too busy for figures of speed. How fast one helper can feed a validator at 128 has not been measured: it codes k times the bytes that it sends.
