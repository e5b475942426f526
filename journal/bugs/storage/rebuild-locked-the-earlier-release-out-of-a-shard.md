# `fsck --rebuild` locked the earlier release out of a shard's folder

**Found by** [a review](../../reviews/breaking-the-stores-and-the-witness.md), run by a model.

**How it showed.** After the new release's `--rebuild`, 0.4.0 refused a shard that had never been upgraded.

**Cause.** The check opened the store as a start does, which raises the format.

**Fix.** It opens the store without that step.

**Cost.** None.

**Test.** `earlier_releases_refuse_a_folder_that_this_one_has_founded_or_opened`.
