# A power cut took audit lines that a later sync should have covered

**Found by** an independent test of power cuts, run by a model.

**How it showed.** After a rotation, twenty answered payments lost their `saved` lines, although a later `received` line had been synced. A log in a folder that had just been made vanished with that folder.

**Cause.** The renamed file was closed without a sync, and only the file's own folder was synced. By reading, a failed sync could cost the same lines, since the kernel may then drop them and report success the next time.

**Fix.** `LogFile` keeps what it has written since its last sync. It syncs a rotated file before it leaves it, and after a failed sync it writes those lines again. Opening syncs every folder above the file. Outcomes that could not be written are kept until they can.

**Cost.** One more sync at each rotation. After a failed sync, some lines may appear twice.

**Test.** `lines_whose_sync_has_failed_are_written_again_with_the_next`. The sync of the folders has been seen only with the finder's simulated disk.
