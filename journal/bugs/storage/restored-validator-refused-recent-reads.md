# A once restored validator refused recent reads while its bucket was down

**Found by** an independent test of storage, run by a model.

**How it showed.** After a restart in an outage of its bucket, a validator refused 15% to 40% of the polls at the log's end as "restoring what it has lost". It had been restored long before.

**Cause.** Ordering learns where a restoration ends from the block that ended it. While that block is not at hand it names the newest slot, which is safe, and the download is always a moment behind that.

**Fix.** The list of losses already has that end, and the port now takes it from there.

**Cost.** None.

**Test.** `no_start_payment_poll_or_recent_read_waits_for_archived_blocks`.
