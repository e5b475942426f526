# A validator stayed halted if its bucket had failed a start on a full disk

## How it showed
An independent test restarted a validator on a full disk with a budget and a bucket, which refused packs for the first 20 s. In 5 of 9 such runs, on two builds, it was still halted after 90 s,
and it put its oldest pack about four times a second. Nothing was lost, and another restart ended it.
Failing puts had always done this. Failing reads did too, since [such a start reads its packs back](repairs-after-a-lost-manifest.md).

## Cause
When its thinning fails, a start takes [the reserve](start-on-a-full-disk.md) back and goes on, so that an archive holds up no votes. The votes then took the last room.
Maintenance could put the oldest segment, but not write the manifest that lets it go, and began again with the put.

## Fix
Once a segment is in the archive, a deletion that lacks room borrows the reserve, and gives it back at once. It is never lent while a put waits for the archive, or votes would use it up.
A start that had no reserve, is short of room and fails to thin keeps 100 KB for this. If the deletion still fails, the segment is not put again until the manifest can be written.

The deletion names its segment, since the first try may have failed after that was gone, and the second must not take the next.
Two other things that need room no longer stop thinning: a sweep of the archive, and the recovery of the log's writer after a failed append, if the oldest segment is closed.

The manifest is replaced as before, whole or not at all, and the order of the writes is the same. So a power cut can cost only the reserve, as it can in a start.

## What is left
A validator still waits for room, or for a restart, if it has no reserve to borrow, as on a file system without `fallocate`, or if its writer needs more than the reserve to recover.
An archive in a folder on the same full disk gets none of the reserve, and so needs a restart too.

## Test
In the store's `full_disk.rs`, `a_validator_whose_bucket_failed_its_start_resumes_once_that_is_back` and the four after it, of which one cuts the power at each write.

## Cost
See [the costs](../../measurements/costs-of-the-bug-fixes.md). No format changes.

An independent test found that a program which keeps filling the disk takes nearly the whole reserve. That was judged the lesser harm: such a disk needs an operator anyway, and all resumed once there was room.
To lend a small part first should cap that loss, and was not tried.
