# The size of the archive began at 0 after each start

## How it showed

After a restart, `tidelog_archive_bytes` is 0, and `DISK` in `status` leaves the archive out. In an independent review that fell from 30 to 21 MB, with nothing deleted.

## Cause

The figure is the sum of what this process has put into the archive, with every put that it has repeated. Nothing on the disk keeps it.

## Fix

The archive has no catalogue, so there were two ways. A durable count would have to stay right over repairs, and over an archive that is swapped or outlives its disk. A listing needs no state, so that was built.

After each start a validator walks its archive once, a folder at a time, and adds up the sizes of the packs (`store/src/archive/census.rs`). Later puts add to the sum. Nothing waits for the walk, and a folder that fails is tried again.

## Cost

The walk pauses for a millisecond for each entry, so that a bucket's listings take little of a thin link. A million packs thus take 17 minutes, and until then the figure has only what this process has put.
A pack that is overwritten counts twice until the next start, and one that goes to a folder which the walk has passed does not count until then.

## Test

`the_size_of_the_archive_outlasts_a_restart`, in `store/tests/store/whole_log.rs`. Two tests of real processes wait for the figure after a restart, one with a folder and one with a bucket.
