# What one lane may ask of the others

This is the design of 0.1. [a-quota-for-each-lane](a-quota-for-each-lane.md) has what changed since.

## The problem

A voter stores a chunk without knowing whether the batch is valid, or will ever be ordered. It may not delete
that chunk while the batch can still be ordered. Every batch also costs each validator a signature and a sync,
and each reader a download and a check. So a liar can spend everybody's disks, links and processors, just by
following the rules very fast. Punishing invalid batches would not help, since valid rubbish costs the same.

## The choice

Each lane has the same quota, from the cluster file, and each voter enforces it alone (L7). A liar needs k
honest votes for a certificate, so it can fill only its own share.

| limit | default | bounds |
| --- | --- | --- |
| batches a second | 640 / n, but 4 to 100 | signatures, syncs and checks |
| bytes a second | 32 MB | links, and the growth of the log |
| unordered bytes | 24 MB | chunks that cannot be evicted |
| unordered batches | twice the batches a second, but 16 to 256 | records, and the size of a proposal |

The defaults were set by judgement, and no others were compared. A rate alone would not do, because batches
that are never ordered add up without end. An allowance alone would not either, because blocks keep freeing it.

## How a limit can stop an honest lane

Each of these has a rule against it.

- **Holding back a connection holds back all that is on it.** If votes shared one with offers, a lane at its
  quota would delay agreement. Offers have a connection of their own (M1).
- **An owner that has lost its disk** may have its whole allowance taken by batches that it no longer knows.
  An opening needs no allowance, and voids them (L8).
- **One large batch could block the next,** so the largest is half the allowance.
- **An owner at exactly the rate** would be held back by jitter, so it keeps to 90% of it.

Two things were wrong in 0.1. A chunk store could be smaller than all the allowances together, so that liars
could fill it: [old-disks-and-full-stores](../recovery/old-disks-and-full-stores.md). And nothing showed when two
validators had different quotas: [cluster-identity](../members/cluster-identity.md).

## What was measured

Both at db97f0b with 16 validators, the first run of three. The loads and networks differ, so the rows show
what the quota lets through, and not what it saves.

| scenario | liars | invalid batches in the log, a second | honest tx/s saved |
| --- | --- | ---: | ---: |
| [`liar-16`](../../measurements/results-before-gateways.md) | one, offering 500 a second | 1.1 | 49,917 |
| [`liar-without-quota-16`](../../measurements/results-before-gateways.md) | five, with 1,000 batches a second allowed | 499.8 | 19,979 |

## What is left

A quota is a ceiling, and not a fair share: f liars that stay within theirs can still make the log grow at
f times a lane's rate. And an honest validator cannot borrow what the others leave unused.
