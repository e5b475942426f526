# Restoring by chunks

*This page describes commit babd862, which was never released.*

**A validator that has lost its disk fetches its own chunks, and not the log. To make that safe, every voter now keeps a share of each batch for ever, so releases and recodings are gone.**

## The problem

A validator counts among the f until it has its chunks back, and it got them back by downloading the whole log. That is 3.2 TB for each day at the full load, which a
member on a thin link never finishes. So over the years, lost disks would have added up beyond f.

It was worse for a liar's unclean batch, whose chunks cannot be coded again. Only a *release* made up for those, which took n − f validators that had all downloaded the batch. With every validator
only voting, the wiped one in `payees-16` never finished.

## What we do

The validator lists every slot up to its fence as owed, and makes up for each in the cheapest way that works (S7): from its own bucket, or with its own chunk from a *helper* that has the batch whole,
or by rebuilding the batch from k chunks. A helper's chunk counts only with both paths, as an offer does, so no helper is trusted. The request names a chunk's number, and anybody may ask for any. That is what a
member that joins a committee will need.

A lost end of the whole log and a lost object in the archive go on the same list. So one lost chunk now costs one chunk, where it used to cost the log up to its slot.

## The wrong guess

The plan was to add this and leave the rest. But take an unclean batch that has been released. Its voters have dropped their chunks, and the q signers hold a verdict each, of which a laggard needs f + 1. One signer loses
its disk, and a liar gives it its own chunk with both paths. It is now restored, and has no verdict. With f liars silent there are then too few verdicts, and too few chunks, for good. The validator cannot avoid that:
it has forgotten whether it signed, and one chunk does not show that a batch is unclean.

| option | why not |
| --- | --- |
| Take a helper's chunk only if f + 1 say that the batch is clean | That takes f + 1 downloads again. |
| Keep releases, and have signers keep k chunks | Safe. But a restored chunk must then outlast every release short of the fence, also one that an old disk remembers, so the store has to take releases back. |
| **No releases. Every voter keeps a share, and every verdict rests on k chunks.** | Chosen. |

That deleted C4, the recoding of [mended batches](../agreement/mended-batches.md), and every count of what peers say about a batch. The proof that ordered batches last now has one quorum where it had two. It costs this:

- A member that only votes keeps up to 90 GB a day, also where n − f others download. It used to keep 3 GB there. On the customer's links there were no releases anyway.
- While its archive is down, a validator that is behind fills its chunk store and stops voting for batches. Releases used to make room.
- A validator that downloads an unclean batch, and has no chunk of its own, archives all k. So a liar can have up to f honest validators keep its batches unthinned, as every mirror does. That is the cost for which
  we once turned this down. It is bounded only by the liar's quota and by what those validators can download.

## Measured

In the simulator, with batches of 100 KB and every other validator only voting. The bytes are those of all answers to the wiped validator until it was restored, blocks included.

| n, and k | who has the batches | log | fetched | share |
| --- | --- | --- | --- | --- |
| 128, 44 | a mirror | 10.0 MB | 0.28 MB | a 36th: a 44th, and the paths |
| 16, 6 | a mirror, or one validator | 16.0 MB | 2.76 MB | 17% |
| 16, 6 | a mirror, and three that lie | 16.0 MB | 4.26 MB | 27% |
| 16, 6 | nobody | 16.0 MB | 16.1 MB | 101% |
| 16, 6 | only a mirror that lies | 16.0 MB | 17.7 MB | 110% |
| 7, 3 | a mirror, and 6.4 MB in its own bucket | 21.0 MB | 0.71 MB | 3%. The bucket then had 7.1 MB, so nothing was uploaded twice. |

With real processes and links in the kernel, on a virtual machine of 32 cores that ran nothing else. In `payees-16` the wiped validator was restored in every run within 2 s of the end of the load.

| scenario | saving, p99 | payee, p99 | seconds that the cores waited for the hypervisor | |
| --- | --- | --- | --- | --- |
| `payees-16` | 2,367 ms | 5,119 ms | 166 | failed: the limit is 4,000 ms, and reading took 4,159 |
| `payees-16` | 1,975 ms | 3,871 ms | 50 | passed |
| `payees-16` | 1,407 ms | 3,023 ms | 21 | passed |
| `payees-16`, half an hour of commits later | 1,399 ms | 2,639 ms | 12 | passed |
| the same | 1,959 ms | 3,535 ms | 11 | passed |
| the same | 1,639 ms | 3,151 ms | 431 | passed |
| `voters-7` | | 2,335 ms | 0 | passed |
| `vote-only-16` | 955 ms | | 2 | passed |

The last of those runs waited longest for the hypervisor and still passed, so that alone does not explain the failure, whose cause is not known.

A helper reads and codes a whole batch for each chunk, so it works k times as hard as the bytes suggest. How fast one can feed a validator at 128 has not been measured.
