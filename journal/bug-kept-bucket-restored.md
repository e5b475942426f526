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

## Test

`adoption.rs` of the store, `kept_archives.rs` of the simulator, and 200 seeds of `tidelog-sim run --kept-archives`.

## Cost

Each start lists the newest folders of the archive. Adopting reads the whole archive once, and the gaps in it are downloaded one after the other.
At first the bucket was trusted for the verdicts of thinned slots, which was [a bug of its own](bug-forged-packs.md).
