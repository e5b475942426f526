# A standby on a small disk halted on a batch that had no room

**Found by** the tests of the folder's budget.

**How it showed.** A standby with a few MB left read a batch of 900 KB, and its disk was full.

**Cause.** It read the next batch whenever it had a single byte of room.

**Fix.** It reads a batch only with room for its keys, and counts as full until it has made that room. The batch itself is stored only if it fits too, and is otherwise fetched for a receipt. A folder whose disk others had filled could not free itself either, since it wrote before it first made room. It now drops old batches before it opens.

**Cost.** A nearly full standby fetches large batches again for their receipts.

**Test.** `a_standby_on_a_small_disk_stops_reading_before_a_batch_that_has_no_room`, `a_folder_whose_disk_others_have_filled_frees_itself_wherever_it_was_stopped` and `a_standby_that_has_no_room_for_the_keys_of_a_batch_reads_on_once_older_ones_have_expired`.
