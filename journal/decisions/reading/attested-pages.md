# Attested pages

## The problem

A read by topic was proven by a checkpoint, which takes f + 1 validators that have downloaded the slot. On the customer's links they never keep up, and an independent review found payees with 22% of
their payments. [An earlier build](signers.md) let a reader take mirrors' word instead, and two of three could then hide or invent any payment. Since then payers sign each batch's topics root, and blocks put that
root under their order acks. What was left to decide is what a page holds, how attestations travel, and what a reader does when the two sources of truth differ.

The target is a payee on 20 Mbps that has a verified payment within 2 s, of which saving takes about one. Its own payments take 9.5 Mbps.

## The bytes

These are sizes of real pages in protobuf, for one block of 15,000 payments of 300 bytes in 40 topics, with 43 acks, at ten blocks a second. They are Mbps beyond the payee's own payments. The range for an idle topic is that of two places among the others.

| a page has | 200 slots a second, busy | idle | 600, busy | idle |
| --- | --- | --- | --- | --- |
| the slots of a checkpoint's page, and a chain with all header digests and marks, as the design said | 1.17 | 0.98 to 1.03 | 2.41 | 2.43 to 2.58 |
| **for each slot one digest, the account, the key and the topic's proof** | 0.94 | 0.75 to 0.80 | 1.72 | 1.74 to 1.89 |

Three things went, 144 bytes a slot together. The signed root is left out where the reader computes the same from the proof, which is always for an honest payer. The header's digest and the chain hash are sent as the one hash that the
mark's leaf has of them. And **signers attest to the slots' topics roots, and not to their leaves,** so a batch's count and Merkle root need not be sent.

That last change also removed a case. The design had one rule for a root that differs, and one for a counted batch that mirrors call invalid. An invalid batch lists nothing, so it now has the empty index's root, and the first rule covers it.

Acks take 0.25 Mbps, and each signer 0.01. Verifying a page of 60 slots took 0.6 ms with two acks, on a busy machine.

**An idle topic is not as cheap as we wanted.** Each counted slot needs a proof of absence against its payer's root, of 310 to 340 bytes. So on 20 Mbps an idle payee catches up only 11 to 27 times as fast as the log grows.
These were weighed on paper, and not built:

| option | why not |
| --- | --- |
| Mirrors attest that a range has nothing for the topic | Two of them could then hide an honest payer's payment. |
| A Bloom filter of the batch's topics inside the signed root | Absence would take about 125 bytes. But every busy slot pays 50 more, a batch with hundreds of topics gets dearer, and the root changes in three verifiers. It is the next step if idle payees matter. |
| Fewer pages while nothing comes | It saves at most the acks, and makes the one payment that does come later. |

## The round trips

| attestations come | cost |
| --- | --- |
| by a request for each page | One round trip to the second nearest mirror for each page, up to 330 ms, while pages come every 100 ms. |
| inside the page, gathered by its server | A protocol among mirrors, and the server could hide who is late. |
| **on a stream from each signer, opened together with the read** | None. A payment waits for the later of its page and the second attestation. |

Attestations are a mode of `Read` and no call of their own, so they have its rights, rates and refusals. They travel on connections that carry no pages. A stream with no end would run ahead of a late reader by its whole flow-control window,
which is 4 MB from each signer, and 5 s of the link for three. So a request is for 64 blocks at first, and for twice as many each time up to 4,096.

Our first draft asked for more only when the read advanced. One page can hold 256 blocks, and would have waited for ever for the 65th attestation.

A page names its blocks once for up to 256 of them, with acks only on the last. Acks on an old block must be asked of the validators, twenty blocks a second for all clients together, so acks with each page would have limited catching up.

## Who is believed

The rule is `core/payee.rs`, with no socket or clock.

- **A dispute is settled before attestations are counted.** Waiting for the other signers would refuse a lone liar's page with no download, but would prove nothing, and it could do the same again. Each download proves a key or a source faulty, so there is at most one for each liar.
- **Dissent proves nothing.** A signer with another root may be the only honest one, against mirrors that lie together with a payer. Finding the slot would take all batches of the block, 4 MB or 1.6 s of the link. So it raises an alert, and nobody is dropped.
- **The download is a task of its own.** A read's requests are dropped when another source is quicker, and are not polled while its caller pauses. A download or a lock inside one would have been lost, or have held up every other read.
- **The import of an old outbox still needs checkpoints or whole slots.** Mirrors that hid an unsigned payment from it would make it pay that key again.

What a reader has proven is not stored. A restart costs one more download for each liar, and is how an operator forgives a mended mirror.

## What a real run showed

**The target is not met yet.** In one run with 128 validators and three mirrors on 131 machines, on a good day, a payee's 674,726 payments were all right, but the slowest 1% took 3.4 s. Saving alone took 1.7 s there.
A payment waits until its whole block is at its source and at `agree` mirrors, and then up to 100 ms for the next page.

On one busy machine with four validators, three topics of 7,420 payments in 2,023 slots were read from slot 0 in 3.2 s, and had the positions, payers and keys of a read of the whole log. Catching up on a thin link was not run.
