# A validator stayed halted, and uploaded one pack without end

## How it showed
In an independent test, chunks filled the disk of a validator that only votes, while its bucket was down. 40 s after the outage it was still halted, had put the same pack about 330 times, and had not touched its reserve of 50 MB.

## Cause
After its put, an eviction must write the catalogue, the copied chunks and the manifest. [Thinning borrows the reserve for such writes](halted-after-the-bucket-was-back.md), but eviction did not, and began again with the put.

## Fix
An eviction borrows the reserve for all that follows its put. If it still fails, it remembers its packs, and does not upload them again. Restored shares leave memory once they are put, even if the catalogue cannot be written yet.
Thinning into a folder on the same full disk now borrows the reserve for the put as well, since a thinned pack is smaller than its segment.

## What is left
A disk without a reserve, as on a file system that lacks `fallocate`, has nothing to lend. Moving chunks or whole batches to a folder on the same disk frees no room. In both cases `status` asks the operator to make some.

## Test
The last three tests of the store's `outages.rs`. One cuts the power at each write of such an eviction.
