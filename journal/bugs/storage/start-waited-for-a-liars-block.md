# A start waited for a hung bucket once a liar had been caught

**Found by** an independent test of storage, run by a model.

**How it showed.** A validator that had once kept evidence of a miscoded batch voted 30 s after its start, against 1 s, if its bucket hung.

**Cause.** Each start files old evidence under the epoch of its slot, and read that slot's block to learn the epoch.

**Fix.** The start does that only with blocks that are at hand, and leaves the rest to a thread of maintenance. Three more reads of a start or an append could reach the archive, and no longer can:
the newest block if all those on the disk are damaged, the blocks that the first start on a very old folder looks at, and the block of new evidence.

A node that has lost its handover proofs holds those that it is given against the first block of each epoch, and ended its start if the archive did not give one. Skipping that check would let it believe retired keys.
So the number and the cut of such a block now stay on the disk. For a block that an earlier release has archived, the start still waits, and `status` says why.

**Cost.** About 80 bytes of disk for each charter.

**Tests.** `no_start_payment_poll_or_recent_read_waits_for_archived_blocks`, `a_start_knows_how_an_epoch_began_though_that_block_is_in_an_archive_that_is_down` and `a_start_that_finds_all_blocks_on_its_disk_damaged_does_not_ask_the_archive`.
