# A new cluster believed any clock at once

## How it showed
A review of the fixes to time noticed it. If most founders start with clocks that are ahead for seconds, that is the log's first time.

## Cause
A leap was measured against the log's time, and a new log has none.

## Fix
Until then it is measured against the time at which the cluster file was written. A fixed wait would need no such date, but would delay every trial cluster by 40 s.
If that file was written on the wrong clock too, nothing can tell, and the cluster must be founded again.

## Test
`a_new_cluster_can_start_on_clocks_that_are_soon_set_right`, in the simulator.
