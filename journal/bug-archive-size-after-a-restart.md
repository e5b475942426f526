# The size of the archive begins at 0 after each start

## How it showed

After a restart, `tidelog_archive_bytes` is 0, and `DISK` in `status` leaves the archive out. In an independent review that fell from 30 to 21 MB, with nothing deleted.

## Cause

The figure is the sum of what this process has put into the archive, with every put that it has repeated. Nothing on the disk keeps it.

## Fix

**Still open.** The archive has no catalogue, and its listings give only names. So the true figure takes either sizes in every listing, or a durable count that stays right
over repairs, releases and an archive that is swapped or outlives its disk. Neither was built. No rule and no budget uses the figure, and the one alert that does looks only at its slope.
To know the size, ask the bucket, or run `du` on `data/archive`.

## Test

`the_size_of_the_archive_outlasts_a_restart`, in `store/tests/store/whole_log.rs`, is expected to fail.
