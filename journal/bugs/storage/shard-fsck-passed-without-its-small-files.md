# A shard's `fsck` passed without `owner`, its list of losses or its catalogue

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With one of those files deleted, `fsck` exited with 0 at a shard and with 1 at a mirror. The shard healed.

**Cause.** A mirror's journal says that the folder has been opened, so that these files must exist. A shard has no journal.

**Fix.** A shard writes all three before its first segment, and `fsck` requires them beside any segment.

**Cost.** One small write moves from the first step of maintenance into the start.

**Test.** `the_check_of_a_shard_names_a_small_file_that_is_gone`.
