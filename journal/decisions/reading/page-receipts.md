# Page receipts against batch receipts

**Page receipts replace batch receipts.** With 480 small clients behind links of 60 Mbps, batch receipts
saved a third of the load, and pages all of it at a p99 of 1.6 s. Where a gateway has its lane to itself, the two
are as quick, and pages cost it 3 more bytes a transaction and about a fifth more processor time.

## The problem

A [batch receipt](receipts.md) was ready once the batch was ordered, but cost each client everybody else's
transactions in that batch. So validators had a bandwidth budget for them, and clients beyond it waited for compact
receipts, which need f + 1 validators to have downloaded the batch. On the customer's links that can take minutes.
And a payer could prove a payment quickly only by handing over a whole batch.

[docs/internals/page-receipts.md](../../../docs/internals/page-receipts.md) explains the alternative, and proves it sound.

## Measured

Commit 19e37af has both kinds. The lab's `receipts` key was `"pages"`, or `"quickest"`, which was the default: batch
receipts within the budget, and compact ones beyond it. Sixteen validators in four regions, kernel links with a queue of
50 ms, transactions of 250 bytes, 30 s counted from second 8 to 26. The machine was shared, and in most runs its 32 cores were
over 90% busy for much of the time, so small differences in time and processor use mean nothing. Two figures are two runs.

| work | | pages | batch and compact |
| --- | --- | ---: | ---: |
| `crowd-16`, shortened: 60 Mbps, 60,000 tx/s from 48 gateways, 480 clients on 5 Mbps | gateways: saved tx/s | 59,448 | 21,060 |
| | gateways: p50, p99 in ms | 1,063, 1,559 | over half unsaved |
| | gateways: bytes received a transaction | 52 | 629 |
| | crowd: saved tx/s of 480 | 468 | 119 |
| | crowd: p50, p99 in ms | 1,111, 1,639 | over half unsaved |
| | crowd: bytes received a transaction | 6,083 | 74,769 |
| | share that was in the log twice | 0 | 0.46 |
| | the busiest validator's cores, MB | 0.55, 218 | 0.59, 275 |
| thin links: 200 Mbps, 50,000 tx/s from 16 gateways, 160 tx/s from 32 clients on 1 Mbps | those clients: saved tx/s | 164 | 130 |
| | p50, p99 in ms | 879, 1,159 | 5,503, over 1% unsaved |
| | bytes received a transaction | 4,284 | 28,812 |
| small batches: only 1,600 tx/s, from 160 clients on 1 Mbps | p50, p99 in ms | 707, 935 | 715, 947 |
| | bytes received a transaction | 1,240 | 2,002 |
| one gateway a lane: 200 Mbps, 50,000 tx/s | p50 in ms | 803, 751 | 767, 771 |
| | p99 in ms | 1,087, 983 | 1,023, 1,007 |
| | bytes received a transaction | 8.9, 9.1 | 5.9, 5.7 |
| | the busiest validator's cores | 0.70, 0.58 | 0.67, 0.66 |

The crowd's gap between 468 and 480 is the chance in its arrivals: every transaction got its receipt. At 64 validators the
machine could not keep up with either kind, so only the bytes count: a small client received 7,908 a transaction with pages,
and 52,666 without. **Nothing was run at 128 validators.**

`tidelog submit --lines` saved a million transactions at one of four validators for 3.4, 4.8 and 3.9 processor-seconds with pages,
and for 2.7, 3.9 and 3.7 with batch receipts, in turns. So a gateway verifies 50,000 tx/s on about a fifth of a core.

Both columns pay for fingerprints in dispersal, since the format is the same. `cargo bench -p tidelog-core` gives their price,
here the fastest sample at n = 128 with a batch of 150 KB:

| who | what | µs |
| --- | --- | ---: |
| owner | coding and hashing, as a reader does; with fingerprints | 314; 688 |
| owner | one proof | 2 |
| voter | both paths of its chunk | 21 |
| client | the proof of one transaction; of all 600 | 82; 531 |

In turns with the commit before pages (73f09e5), a reader's check of such a batch took 530 to 590 µs against 460 to 540, and of a 2 KB batch
52 to 61 against 27 to 30. The extra is a tree over each chunk's pages.

## Sizes

The page proof of one transaction, as a mean over its places in the batch, in KB. The order proof comes on top, with f + 1
signatures of 64 bytes.

| batch | n = 16 | n = 128 | n = 1,000 |
| --- | ---: | ---: | ---: |
| 2 KB | 0.8 | 1.2 | 4.3 |
| 20 KB | 2.9 | 2.5 | 45 |
| 177 KB | 7.3 | 7.2 | 46 |
| 1 MB | 21 | 21 | 58 |
| 8 MB | 88 | 89 | 164 |
| 172 KB of one-byte transactions | 69 | 69 | 92 |

One proof of half the 177 KB batch takes 7.0 KB at n = 128, and of all of it 2.2 KB. Where pages are worse than they sound:

- **The table of lengths is sent up to the transaction.** That is 3 bytes for each earlier one, which is most of the proof in a large batch.
  Somebody who fills a lane with tiny transactions makes their neighbours' receipts nearly as large as the batch.
- **At n = 1,000** a fingerprint has 144 bytes, and a chunk of a small batch only 64. The proof is then larger than the batch.
- **Nothing limits these bytes.** A client that retries one transaction over and over is sent a proof each time, as it was sent a
  compact receipt before, but the proof is several times larger. Its `submit_bytes_per_s` counts only what it sends.

## Choices on the way

- **The leaves under `root` hold the length.** The first design had only the pages' root there. With the lengths in front, a batch of
  one transaction and a batch of two can differ only in zeros at the end, which padding hides. Owners and their retry caches know batches by
  root, so a client could have made an honest owner mix up two of its own.
- **A proof leaves out the transaction, also in a receipt file.** So there is one format, for streams and for files, and a client can cut
  the receipt of one transaction from the proof of a run with the code that the owner uses.
- **The owner keeps the hashes and fingerprints from dispersal,** so a proof costs it no coding. It codes a batch again only for a retry
  that comes after the batch has left its cache, or after a restart.
- **Multiplication is by tables,** 64 KB for each point, in safe Rust that validators and clients share. Fingerprints are taken only of data
  chunks and of a voter's own, and never by the reader of a clean batch. At the figures above, vector instructions were not worth a second
  implementation.
- **Tiny points exist only under `cfg(test)`.** A cargo feature would be switched on for `tidelog` too by any build of the whole workspace.

## What went with batch receipts

The budget, the head start for compact receipts, the client's measuring of its link, `BatchFollows`, the port's `nearby` and the library's
`remote`. The lab's `remote` stays, since it says where a client is. Compact receipts stay too: some of a liar's valid batches have no page proofs,
and a compact receipt shows nobody else's transactions.
