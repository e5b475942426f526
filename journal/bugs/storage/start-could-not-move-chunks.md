# A start on a full disk without a reserve could not move its chunks

**Found by** reading, as what was left of [a full disk without a reserve](full-disk-without-a-reserve.md).

**How it showed.** A validator whose chunks had filled its disk was restarted, and stayed halted though its bucket was back.

**Cause.** A start without room could only thin the log.

**Fix.** It now spills the oldest segment of chunks in the same way, from a view of the disk. It marks the catalogue as partial in place, puts the pack, overwrites the manifest and deletes the segment.
The manifest's longer state follows once there is room, so that the start finds no loss. It spills even chunks that the log could give back, since the end of the log may not be durable yet.

**An unordered chunk** in the oldest segment must be copied, which takes room. So the validator still stayed halted. We looked at three ways around that:

| way | drawback |
| --- | --- |
| Put it in the archive. | Packs are named by slots, and it has none. A new kind of object would be invisible to 0.3.0 after a rollback, which would lose a chunk that was voted for. |
| Empty a later segment, or cut this one short, in place. | The journal keeps each segment's size and sum, so the next start could not tell that from damage. |
| Delete it, and list a loss. | The list needs room first. If more than f validators did so in one outage, a certified batch would be gone. |

We took the second, as a last resort. The start archives up to 50 MB of later segments that hold no unordered chunk, and empties them. It then does take that for damage, so it withdraws its lane votes, searches,
and counts as one of the f meanwhile. But no chunk is gone, and that beats a halt for good. A power cut between two of those truncations can still leave too little room.
`chunks_leave_a_full_disk_without_a_reserve_though_the_oldest_is_unordered` failed without it.

**Tests.** `a_start_moves_chunks_off_a_full_disk_that_has_no_reserve`, `a_start_without_room_deletes_no_chunks_while_its_bucket_is_down` and `a_power_cut_at_any_write_of_a_start_that_moves_chunks_loses_none`.
