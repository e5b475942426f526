# A mirror's new disk believed a bucket that had only leaves

**Found by** an independent test of [the list of gaps](../../decisions/storage/one-list-of-gaps.md), run by a model.

**How it showed.** A mirror lost its disk after its last shard had left. Its status was clean for a minute, while an offline read gave nothing.
`fsck` also passed such a bucket on a folder of 0.4.0.

**Cause.** Only a change from "has shards" to "has none" opened the gap, and neither folder had a record of the first.

**Fix.** All that a bucket holds beyond the log's end at a start is a gap until it has been read. Without a record, `fsck` asks the cluster file.

**What is left.** An upgraded mirror finds such leaves only by its scrub or by `fsck`, since every upgrade would otherwise read the whole bucket.

**Cost.** A mirror on a new disk reads its bucket once more, and names gaps until it has caught up.

**Test.** `a_new_disk_shows_the_leaves_that_an_earlier_one_has_left_in_its_bucket_as_gaps`.
