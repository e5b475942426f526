# A start on a full disk archived before it had shut earlier releases out

## How it showed
An independent review found it by reading, and a test showed it. If the first start after an upgrade [had no room and no reserve](start-on-a-full-disk.md), and was cut short, an earlier release
would still open the folder. It [would take the new packs for lost](way-back-to-an-earlier-release.md), though their segment was already deleted.

## Cause
Such a start thins on a view of the disk in memory. The file `owner` got its new version only in that view.

## Fix
The version is first overwritten in place and synced, which takes no room. The rest of the file is not touched, so the next start mends a torn write in the same way.

## Test
`such_a_start_keeps_earlier_releases_out_before_it_archives_anything` cuts the power at every write, and failed before. `a_power_cut_that_tears_the_new_version_…` covers the torn write.

## Cost
One more sync for each segment that such a start moves. Earlier releases refuse the folder even if that start then makes no room.
