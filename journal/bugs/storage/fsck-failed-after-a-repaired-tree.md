# `fsck` failed for ever after the tree had been repaired

**Found by** an independent test of storage, run by a model.

**How it showed.** A validator with archived rows lost the files of its tree, repaired them and gave the cue. `fsck` named
`log/tree` after that and after any rebuild, and each such check made the next start search the whole archive.

**Cause.** The peaks over the archived rows are read from the list of losses. So no read missed their rows, and none wrote them again.

**Fix.** The scrub and the rebuild write a peak's row if neither the disk nor the archive has it.

**Cost.** None worth measuring.

**Test.** `a_rebuild_alone_makes_up_for_any_archived_piece_of_an_index_and_for_the_trees_files`.
