# The cue came though a pack or a segment of chunks stayed unreadable

## How it showed
A tester found it, on real processes. One old pack of the archive answered `EIO`, or its bucket answered 500 for it. The scrub met it, yet `status` named nothing and gave the cue.
An unreadable segment of `chunks/` was named, but only first-hand, and only until another read failed once. In both cases the runbook then replaced another validator's disk, and saved transactions were lost.

## Cause
- The archive's alarm ended once *any* read worked, and the disk's remembered only the latest failure.
- Neither alarm counted in `unrestored_slots`, which is all that peers hear.
- A pass of the scrub gave up on what it could not read, and rested.
- A search for a slot ended at the first pack that failed.

## Fix
The disk, the archive and the scrub each keep all their failed reads, and repeat them until they work. Meanwhile `status` names one, and counts a slot to restore.
A segment of the blocks or the log stops counting once a later pass has read all of that store, thanks to second copies.
A search that has failed to read something now repeats only that, and not the whole archive.

A pack that keeps failing while the archive otherwise answers is [passed over](../../../docs/internals/storage.md#reads-that-fail), and so restored by the code that restores a missing one.
A second copy that cannot be read either is not made again, and nor is a stand-in.

Unreadable chunks, indexes and the tree are not restored unasked. A start needs those files, so they need the operator anyway. And to restore chunks is to withdraw votes (K6),
which an error that may pass must not make all validators do at once.

## Test
The store's `unreadable.rs`, and the simulator's `a_validator_is_not_restored_while_its_chunks_cannot_be_read`.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.
