# Reading

Receipts, verified reads, topics, mirrors and shards.

## In force

**Receipts**

- A receipt holds [a few pages of the batch and the fingerprints of the rest](page-receipts.md), so saving waits for no download. [A compact receipt](receipts.md) is smaller, but needs a checkpoint, whose acks are [collected on demand](checkpoints-on-demand.md).
- A verifier [does not check the payer's signature](payers-signatures-in-receipts.md) in a receipt, and relies on the block's mark.

**Verified reads**

- A reader [checks each batch against its ordered header](reads-by-order-acks.md), so it waits for one node's download only. A current read first [orders a barrier](read-barriers.md).
- A reader [asks a second source and compares](hedged-reads.md), because no timer tells a thin link from a liar.
- [One function says what a transaction means](reading-signed-payments.md) in its slot. A reader [lists the sealed payments that it cannot open](reading-sealed-payments.md), and fails only if it lacks a key of its own party.
- A node downloads [large batches as chunks and small ones whole](chunks-or-whole-batches.md). A validator [need not download at all](vote-only.md).

**Topics**

- A read by topic is [provably complete](topics.md). With mirrors, it rests on the payer's signature and on [the mirrors' attestations](attested-pages.md), in place of a checkpoint.
- If signers contradict each other, [the reader checks the whole block](a-payer-that-lies-with-mirrors.md). While too few mirrors attest, it [falls back to whole batches](falling-back-to-whole-batches.md).

**Mirrors**

- A mirror [follows the log without a seat](following-without-a-seat.md), and no quorum can count it. It [orders a barrier at each start](running-mirrors.md) to learn whether it has caught up.
- A mirror [fetches a batch while that is being ordered](fetching-ahead-of-the-order.md). It [does not take its own busy processors for a full link](mirrors-that-lagged.md), and [asks for little more than it needs](mirrors-at-the-peak.md) while it is behind.
- A mirror can be [split into a coordinator and shards](shards.md), which [seldom ask for second copies](payees-that-keep-up.md) while their links are full, and have [enough work and a calm estimate](shards-at-2-kb.md) to fill them. The coordinator [deals by what they report](dealing-by-reports.md).
- A mirror's bucket [holds the proofs of every block](an-archive-proves-itself.md), so a copy of it can be read with all validators off.
- [The late check belongs to the client](late-check-of-a-client.md), and not to one request.
- [The reader carries its tail](a-tail-that-the-reader-carries.md), so that the late check outlasts a gateway.
- A page says [whose attestations count in epoch 0, once it has ended](mirrors-across-the-first-handover.md).

## Superseded

- [Batch receipts](receipts.md) gave way to [page receipts](page-receipts.md).
- The relay tree in [chunks or whole batches](chunks-or-whole-batches.md) gave way to [sharing a link](../network/sharing-a-link.md).
- What [members that only vote](vote-only.md) says of lost disks and releases gave way to [ending releases](../storage/ending-releases.md).

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

Mirrors, outlines of batches and receipts that hold a liar's whole batch were built again later, for the reasons on these pages. [Attested pages](attested-pages.md) replaced the signers.

- [Mirrors](mirrors.md)
- [Signers](signers.md)
- [Late readers, and looking back](late-readers.md)
- [Cohorts, and not looking back twice](cohorts.md)
- [Reads and receipts without checkpoints](without-checkpoints.md)
- [Results that come late](late-results.md)

## Measurements and reviews

- [Attacking page receipts](../../reviews/attacking-page-receipts.md)
- [Reads that never ended](../../reviews/reads-that-never-ended.md)
- [Attacking sealed payments](../../reviews/attacking-sealed-payments.md)
- [Attacking mirrors and signers](../../reviews/attacking-mirrors.md)
- [Mirrors under faults](../../reviews/mirrors-under-faults.md)
- [Attacking the catalogue and the shards](../../reviews/attacking-catalogues-and-shards.md)
- [Testing the blocks' budget and offline reads](../../reviews/testing-old-blocks-and-offline-reads.md)

## Bugs

[The bugs of this area](../../bugs/reading/README.md) have a page each.
