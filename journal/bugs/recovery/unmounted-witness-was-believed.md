# An unmounted witness was believed

**Found by** an independent test that held a record of clients' requests against the promises.

**How it showed.** Two old disks started beside an empty mount point, voted at once, and forked the log.

**Cause.** A missing note counted as no news, so that a restored bucket service would not stop the cluster.

**Fix.** The journal knows how far its witness had come, and one that shows less vouches for nothing. [An exact witness](../../decisions/recovery/an-exact-witness.md) has the design.

**Test.** `witnesses_that_are_not_mounted_vouch_for_nothing_until_they_are` and `when_all_witnesses_are_put_back_nobody_votes_until_the_operators_vouch`.
