# A shard deleted its last copy on the word of an old reading

**Found by** [a review of the reading back](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** A shard read a segment's packs back, and its disk then refused the deletion for 12 s. A bit flipped in the bucket
meanwhile, and the shard deleted without reading again.

**Cause.** A note that had only spared a second upload now spared the reading too, for as long as the deletion failed. The log, the chunks and
the blocks had the same note.

**Fix.** All four use `Secured`, which stands for 30 steps of maintenance, or about 3 s. Without any note a failing disk would have a segment downloaded ten
times a second. Pausing between tries instead would have delayed a halted validator once it has room again. Steps are counted, and not
time, so that the simulator stays deterministic. A first version counted only the tries that came as far as the deletion. The test showed that a
writer which has failed ends the step sooner, so the note never aged. It also showed that a failed eviction had already taken its chunks out of
the index, so the next one deleted the segment as empty. They now come back.

**Cost.** While a disk refuses a deletion, that segment can be downloaded about every 3 s.

**Test.** `what_a_disk_has_long_refused_to_delete_is_read_back_again`.
