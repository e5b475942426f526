# A download that filled the disk kept the log from being thinned

## How it showed
In an independent test, a validator stayed halted after 4 of 24 outages of its bucket, beside an unused reserve. Its log held 16 MB, and its status said 12.

## Cause
The log's size was updated only when an append had succeeded. One that wrote many segments and then ran out of room left the size under the point at which thinning begins.

## Fix
Each segment counts as soon as it is closed.

## Test
`the_segments_of_an_append_that_has_filled_the_disk_count_towards_thinning`.
