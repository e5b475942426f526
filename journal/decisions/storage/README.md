# Storage

Disks, the archive, and restoring what is lost. The rules are under [storage](../../../docs/internals/protocol.md#storage).

## In force

**What is kept where**

- [Every voter keeps its chunk of each batch for good](ending-releases.md), so a new disk restores only its own chunks.
- A new disk [gets its shares from shards too](restoring-from-shards.md), while its blocks are still coming.
- [Each store has a budget](storage-layout.md), beyond which its oldest data moves to the archive. [Blocks and indexes have a budget too](budgets-for-blocks-and-indexes.md), and no vote waits for the archive.
- Whoever must not wait gets [a handle that cannot reach the archive](a-handle-without-the-archive.md).
- [One catalogue](a-catalogue-for-the-archive.md) lists the archive's packs, which keep the names of their slots.
- [Eight defaults of the S3 library](s3-defaults.md) are overridden.

**Damage**

- [A failed read is an error, and never damage](read-errors.md), so nothing is given up because of it.
- [A start reads a fixed amount](a-start-that-does-not-reread.md), and the scrub goes on where it was.
- The safety journal knows how long the log was, so [a lost log is noticed](a-lost-log.md).
- [A disk that hangs is reported, and a log that hangs drops lines](hung-logs-and-disks.md).
- [Nothing is deleted before another copy has been read back](reading-back-before-deleting.md). A mirror has [several packs in flight](packs-in-flight.md) for that.
- [Each section says what it owes, and one check reads that](one-list-of-gaps.md). What a bucket lacks is a gap on the list of losses.
- [Small files have one writer](one-writer-for-small-files.md), whose draft is its lock.

## Superseded

- The archive without a catalogue, in [the first layout](storage-layout.md), gave way to [the catalogue](a-catalogue-for-the-archive.md).
- The negotiation of legacy slots in [ending releases](ending-releases.md) gave way to [a bound that the blocks give](../agreement/deleting-old-mechanisms.md).

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

Both ideas were built again later, and are in force.

- [Restoring by chunks](restoring-by-chunks.md)
- [One list of losses](one-list-of-losses.md)

## Measurements and reviews

- [What the bug fixes cost](../../measurements/costs-of-the-bug-fixes.md)
- [A restoration that stalled, and why it had to](../../reviews/stalled-beyond-f.md)
- [A review of the bounded start](../../reviews/review-of-the-bounded-start.md)
- [Attacking the catalogue and the shards](../../reviews/attacking-catalogues-and-shards.md)
- [Testing the blocks' budget and offline reads](../../reviews/testing-old-blocks-and-offline-reads.md)

## Bugs

[The bugs of this area](../../bugs/storage/README.md) have a page each.
