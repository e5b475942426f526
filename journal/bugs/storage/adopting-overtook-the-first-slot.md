# A mirror with a kept bucket ignored `--from`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A mirror on a new disk was started with `--from`, beside its own old bucket. It began at slot 0, and said nothing.

**Cause.** It adopted the bucket's slots before it had found the block of the named slot. A log that has any slot keeps its start.

**Fix.** Adopting waits until the start is known, as the download does.

**Cost.** None.

**Test.** `a_new_disk_begins_at_the_named_slot_though_its_archive_has_the_earlier_ones`.
