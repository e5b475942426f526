# A slow archive stopped the download, and nothing said why

## How it showed

A tester, on real processes, had a bucket take 8 s for each request. The whole log filled and the download stood still for 84 s, with no note in `status` and no line in the log (N7). Nothing was lost.

## Cause

Only a request that failed raised the archive's alarm.

## Fix

Once the whole log has had no room for 4 s, `status` says that the download waits for the archive, and one warning is logged. The note goes after 4 s with room. So `tidelog_alarm` is also 1 at a validator that catches up faster than it can archive.

## Test

`status_says_that_the_download_waits_for_an_archive_that_is_slow_and_never_fails`, in `node/tests/node/port/archive.rs`.
