# With under 2 GB of room, the driver waited for every sync

**Found by** a model that read the driver for what it does in series.

**How it showed.** No run was traced to it. A full folder leaves a twelfth of its disk free, so every busy gateway on a disk of under 24 GB comes to it. Payments, answers and heartbeats then waited behind each batch's syncs.

**Cause.** The folder measures the disk's room after each batch. Queued writes and removals would falsify that, so with little room it first made them, on the driver's thread.

**Fix.** The folder counts what its queued changes will take and free, and corrects the room by that. It waits for them only with under 256 MB of room.

**Cost.** While a file is being removed, the room can seem one segment too small. The folder may then drop one more segment of batches than it had to.

**Test.** `a_disk_with_a_gigabyte_of_room_is_measured_without_waiting_for_the_queued_writes`.
