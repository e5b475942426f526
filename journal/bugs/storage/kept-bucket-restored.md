# A bucket that was kept did not serve at once, and was restored all the same

## How it showed

In an independent review, a validator that had lost its disk and kept its bucket downloaded 422 MB of a log of 492 MB, and uploaded every
object again. While too few others ran for a quorum, it served nothing from the bucket. The operator's guide promises otherwise in both.

## Cause

The whole log grew only by retrieval. And a chunk was looked up by its header, which only a block gave, and an empty disk gets blocks only from a quorum.

## Fix

Rule S10. The log adopts each archived slot that fits its block, and retrieval fetches only what is missing or fails. A peer is served by the header
that the archive itself has, since the peer verifies the chunk. **Still open:** chunks that were only spilled show no verdict, so their batches are
downloaded again. That matters to a validator that only votes, while more than f do. No small change mends it. A new disk does not know for which slots it voted, so each slot that the bucket lacks
must still be fetched, and the whole log, which would keep it, is a prefix with no holes. To skip the others takes a second kind of retrieval, with a cue of its own.

## An attempt at what is still open

A tester met it on real processes: with 100 of 120 MB in the bucket, 72 MB were downloaded before the cue. So a trial counted a slot as restored if the
bucket has its spilled chunk under the header that its block names, as is done for unclean batches (S7). It was not kept, for two reasons that the simulator showed.

- **It spares no download.** In the test's own case it covered 174 of 210 slots. The other 36 were the newest batches, whose chunks had been on the lost disk. Retrieval
  reaches those only through all slots before them, so the cue still waited for the whole log. The newest chunks are always on the disk.
- **With a way to fetch only those, the cue would be false.** A validator that only votes may have downloaded before, and signed a checkpoint. It then owes its verdicts and its
  chunks of the recodings for ever (S1), and a spilled chunk is neither. In a run of seven, a validator spilled its chunks, then downloaded and signed, and a release
  rested on its signature. It went back to only voting and lost its disk. The trial took two of three mended batches for restored, though it had the recoding of none.

A new disk cannot tell that past from one in which it has never signed, and it cannot tell a mended batch from a clean one without downloading it or trusting f + 1 signers.
So a fix needs both a retrieval that leaves holes, and a record of what a validator has signed that outlives its disk and cannot be put back to an older copy. A bucket is no such place.

## Test

`adoption.rs` of the store, `kept_archives.rs` of the simulator, and 200 seeds of `tidelog-sim run --kept-archives`.

## Cost

Each start lists the newest folders of the archive. Adopting reads the whole archive once, and the gaps in it are downloaded one after the other.
At first the bucket was trusted for the verdicts of thinned slots, which was [a bug of its own](forged-packs.md).
