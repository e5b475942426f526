# A validator with a full chunk store looked like any voter

**Found by** an independent test of the operator's tools, with one validator's bucket down until its chunk store was full.

**How it showed.** Every other firm's `status` said `voting` of it. A firm that followed the upgrade's runbook then stopped its own validator, and saving stopped.
Among seven validators nobody was paged, although a validator that is killed does page.

**Cause.** An earlier fix added `chunk_store_full` to the status, and used it only to count voters. The count pages when no voter is left to spare, which among four is at once, so the test of that fix passed.
The table and the status page went by `state`, and the words about the store stood at the end of `detail`, which peers are not sent and the table cuts short.

**Fix.** The table and the page show such a validator as `full`, and the page counts it out of the quorum. The flag is a metric, and `TidelogChunkStoreFull` pages on it.
A new value of `state` would have been simpler, but clients of 0.3.0 take an unknown state for a node that is not at work, and this one still serves reads.

**Tests.** `a_dead_archive_raises_the_alarm_and_costs_only_time` now waits for the row and the metric, and `deploy/monitoring/alerts.test.yml` has the alert.
