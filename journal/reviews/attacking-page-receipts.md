# Attacking page receipts

The first design of page receipts was broken in review. So the second, and its code, got an independent review,
by somebody who had written none of it and who played a lying owner with f accomplices. It was one reader for
under an hour, which is no audit.

**No receipt was forged, no two readers were split, and no batch was made unreadable.** What broke was around
the proof.

## What held

| question | how it was tried | result |
| --- | --- | --- |
| Is it a field? | A program written from the text of F4 and P3, with no tables: greatest common divisors with y^(q^d) − y. | x is primitive, the basis is a Cantor basis, and the modulus has no factor of degree 1 to 4. |
| Do fingerprints commute with the code? | Every n from 4 to 1,000, each with a batch that is mostly padding and one of several pages a chunk. 636 of the 1,994 had a short last page. | Every chunk passed both paths, the last k mended to the batch, and Python accepted a proof from each. Both coding libraries gave the same bytes. |
| Is the bound right? | Computed for every n, at the largest batch and on both sides of each change of page size. | The worst is 110.3 bits at n = 128, then 111.4 at n = 384. |
| Do the verifiers agree on page proofs? | 20,000 random changes to bytes, fingerprints, paths, index, sizes and n. | No difference, and no panic. |
| Can a laggard be stuck between voters and signers? | The liar is silent, one signer is released, and the other at first gives only its stored chunk. | It asks again and reads the batch. That is now a test. |

These were settled by reading:

- **The point zero** leaves only a page's last element. It is one of the roots that Fact 2 counts.
- **The points** come from n, the length and `root`. They need not depend on `count` or `prints`: a liar may choose
  both afterwards in the proof too.
- **One root under two headers,** with different `prints`, would strand a batch if a voter kept only one second path.
  The chunk store goes by the header's digest, so it keeps both.
- **A leaf cannot pass for a node,** nor a page for a chunk's leaf, since every tree's shape follows from the header.
- **Pages that are all padding** count as zero without being opened. If they are not zero, the rows are simply
  not under `prints`.
- **Chunks of a clean batch with false `prints`** could have shown a reader "invalid". Both clients try the clean check first.

## What broke

Each has a test that failed before it was mended.

1. **A liar could end a verified, current read early.** Its batch may have empty indices (P1), and both the port and the
   client counted those against a read's limit. A read of one transaction returned none, with no error, as if the log
   ended there. Empty indices were also marked as repeats of each other. They now count for nothing.
2. **Python accepted receipts that Rust refuses:** with a repeated ack, an unknown field, a space in a digest, or
   spare bits in base64. None of them proved anything false. But a liar could have left a client holding a receipt
   that `tidelog verify` rejects. Of 4,184 altered receipts and reads, the two disagreed on 269. They now disagree
   on 13, all in the harmless direction: Rust also reads an object that is written as an array of its values.
3. **Python read an answer of any length, for any time,** and deep nesting or a long `Retry-After` raised exceptions
   that its callers do not expect.
4. **Proofs were free.** A retry of one byte, the receipt of a position in a tiny batch, and a verified read of a
   tiny unclean batch each drew kilobytes and were charged a few bytes. Proofs now count against the rate of the right by
   which they were asked for. Holding a receipt back until the rate allows it was rejected: a client would time out on
   a transaction that is saved. So the rate is overdrawn, and the next request pays.
5. **The download buffer did not count evidence.** A slot is charged its length and 16 KB. The k chunks of a tiny unclean
   batch have 214 KB of paths at n = 1,000, so by arithmetic a buffer of 256 MB could hold 3.5 GB of them while the disk
   or one early slot was stuck. Charging every slot for that would slow honest logs, since nobody knows beforehand which are
   unclean. So those paths have a budget of their own, beyond which only the verdict is kept. A verified read of such
   a slot then needs a checkpoint (O7).

## What is still open

Chunks that are gathered and not yet judged have the same paths. Only the pace of requests and of judging bounds
those, and that was not measured at n = 1,000.
