# A mirror or shard deleted its last sound copy

**Found by** an independent test of copies, run by a model, after a reading of the code had suggested it.

**How it showed.** One bit flipped in a mirror's bucket, and the validators were switched off. The mirror
still served the transaction. Within a second of a start with `whole_log_mb`, it existed nowhere. A shard
did the same, and one whose bucket had been emptied destroyed 31 of 48 transactions.

**Cause.** Thinning left out whatever the catalogue listed, and read none of it. The same mistake was in
four more places, which trusted a put's answer or a row of an index.

**Fix.** Rule S12: every deletion goes through `Packs::secure`, which reads the other copy first, and
puts what is not given back. [The decision](../../decisions/storage/reading-back-before-deleting.md) has
the options.

**Cost.** A node downloads each byte that it archives.

**Tests.** `last_copies.rs` among the store's tests flips a bit in, or deletes, each kind of object of each
role's archive, and then thins the disk.
