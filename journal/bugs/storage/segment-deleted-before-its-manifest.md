# A start on a full disk deleted a segment before its manifest said so

## How it showed
An independent review found it by reading, and tests showed it. After a power cut during [a start without a reserve](start-on-a-full-disk.md), the slots of the oldest segment counted as lost,
and the validator no longer served its chunks of the mended batches among them. On a disk where deleting frees no room, no power cut was needed. The loss was reported, and the archive had all.
But all validators may fill their disks at the same slot, and then none could repair the others.

## Cause
The segment was deleted to make room for the new manifest, which is written to a second file and renamed.

## Fix
Such a start overwrites the manifest in place, which takes no room, syncs it, and only then deletes the segment. If the manifest is torn, it is made anew from the segments, which are all still there.

## Test
`nor_does_it_leave_a_slot_to_repair_…` cuts the power at every write, and `it_deletes_nothing_on_a_disk_where_that_would_free_no_room`. Both are in `store/tests/store/full_disk.rs`, and failed without the fix.
Another there tears both copies of the manifest, and `so_it_does_without_a_reserve_…` starts a real process on a real full disk.

## Cost
After a torn manifest, and on a file system that copies on write, the start waits for room, and says so.
