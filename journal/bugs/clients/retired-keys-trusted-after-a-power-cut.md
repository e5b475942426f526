# After a power cut, a client trusted retired keys again

**Found by** an independent test of durability in 0.4.0, run by a model.

**How it showed.** `submit` and a gateway had followed four handovers, and had no proof left after a power cut. Both then believed a cluster that ran on the founders' retired keys. It showed on a disk that loses what our model allows, and not on ext4, XFS or btrfs.

**Cause.** The client made its folder `handovers/` and synced that, but not the folders above it. It had a writer of its own.

**Fix.** It uses [the one writer](../../decisions/storage/one-writer-for-small-files.md), which syncs every folder on the way, also when the proof is already there.

**Cost.** A few more syncs at each handover.

**Test.** `every_kind_of_change_syncs_the_folder_that_has_it` and `small_files_have_one_writer`.
