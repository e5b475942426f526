# A missed block looked ten seconds old

## How it showed
`a_mirror_serves_all_while_a_shard_is_dead_or_hung_and_the_others_fetch_what_it_held` failed in 1 of 160 runs under load, and in 3 of 400 with fb3491b7.
Its last current read was refused with "this mirror is 10 s behind the log", less than a second after the mirror had been current. The mirror also called itself unready for that moment.

## Cause
Retrieval is handed only the newest block, so it misses one whenever two come before its thread runs. It dated the slots of missed blocks from the last block that it had seen.
The test waits 10 s for a hung shard to be given up, and the log is idle meanwhile. If the first new block was then missed, its slot counted as 10 s old. The slot had been dealt to the shard that had just been killed, so it was still waiting when the read came.

## Fix
A slot waits from when the node has learned of it, as it already did after a start. That deletes the special case.

## What it costs
After a pause or a cut, the lag begins at zero, and no longer at the length of the outage. A mirror says that it is catching up in that time, by a rule that already assumed this.
A validator that is far behind now takes a current read for 8 s before it refuses them at once. Such a read waits for its barrier, and fails after 10 s if that does not come.

## Test
`the_slots_of_a_missed_block_are_not_as_old_as_the_last_block_of_an_idle_log`, in simulated time.
