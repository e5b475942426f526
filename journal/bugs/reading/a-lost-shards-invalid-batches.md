# A lost shard's invalid batches were never fetched again

**Found by** an independent test of reading, run by a model.

**How it showed.** Two shards lost their disks and archives in turn, after a liar's 21 invalid batches.
`unheld_slots` fell to 0, and offline reads failed at the first of those slots.

**Cause.** The audit dealt again only slots of which the coordinator had a leaf without its batch. An invalid batch
has no bytes, so its leaf looked complete. Only the shard had had the chunks.

**Fix.** A verdict without its chunks counts as a leaf alone. Once the last shard has left, it is a gap of the mirror's own bucket.

**Cost.** None worth measuring.

**Test.** `a_coordinator_has_only_the_leaf_of_an_invalid_batch_whose_chunks_a_shard_keeps`.
