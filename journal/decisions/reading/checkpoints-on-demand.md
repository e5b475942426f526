# Checkpoint acks are pulled, not pushed

**The problem.** Compact receipts need f + 1 acks on *one* checkpoint, and releasing chunks needs q.
Validators read at different paces, so they must agree on which prefixes to sign. The first plan was
that everybody signs at fixed block boundaries, sends the ack to everybody, and keeps those it gets.

That has two faults, both found on paper. At n = 128 it is 254 messages a validator for each boundary,
nearly all of them for nothing, since few clients want compact receipts. Making boundaries rare does
not work either: the last block of a cluster that has gone idle would never be covered. And a slow
reader would have to keep the acks of fast ones for as long as it lags, without bound.

**The choice.** Whoever needs acks names the prefix, always the end of a block, and each peer answers
when it has got that far (C2). The log's tree is on disk and gives the root of any prefix, so no ack is
ever stored. A validator asks for f + 1 only while a client waits, and for q once in n/4 seconds.

It costs one round trip more, which is mostly hidden: the question leaves when the block is decided,
while the batches are still being fetched. In `steady-16`, `readable_p99_ms` was 1,207 where
`saved_p99_ms` was 967. An idle cluster sends nothing (`an_idle_cluster_falls_silent`). The pushing
design was not built, so there is no figure for it.

**What came with it.** Since a validator can collect acks on a prefix that it does not have, it can also
prove a slot that it has not read, by asking a signer for the leaf (C5). That one mechanism gives
compact receipts at a slow validator, and tells a laggard of an invalid batch whose chunks are gone (R6).

**A weak test.** The first test of C2 asked for the first slot, and still passed when each validator
signed its own newest prefix: at the start they had not yet drifted apart. It now asks after they have.

Reads have since stopped waiting for checkpoints: see [reads-by-order-acks](reads-by-order-acks.md).
