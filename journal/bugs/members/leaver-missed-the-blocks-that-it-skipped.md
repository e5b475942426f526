# A leaver that slept through its handover looked damaged

**Found by** an independent test of the operator's tools.

**How it showed.** Its status said "it has left, and may be switched off; it is fetching blocks 4 to 7" for good, and `fsck` failed.

**Cause.** The proof takes it straight to its handover. A member would then fetch the blocks in between, but a leaver has no peers.

**Fix.** A leaver's status names no repairs from peers. `fsck` does not count the one gap that ends at its departure. Any other gap, and any damaged file, still counts. It cannot tell that gap from blocks that were deleted just before it, but nobody is served a leaver's blocks.

**Test.** `a_leaver_that_slept_through_its_handover_misses_none_of_the_blocks_that_it_skipped`.
