# Polls of dormant accounts stopped payments while a bucket hung

**Found by** an independent test of an old cluster, run by a model.

**How it showed.** Eight idle gateways polled a validator whose bucket hung. A busy gateway then saved nothing through that validator for 28 s, although it voted.

**Cause.** Each poll read the block of the account's last batch, only to find that the gateway knew that batch. For a dormant account the block is in the archive, and the read waited on one of the port's 14 threads, which also check signed batches.
The port had a guard for old slots, which this read went round. The guard was blind after a start too, since it learned where the archived blocks end from a row that could itself be in the archive.

**Fix.** A listing compares the known hash with the account's row, and with each batch's `before`, so it reads no block of a known batch. What remains is first tried without the archive, and then waits for a turn at the archive's threads.
The port's handlers now hold an `AtHand`, which [cannot reach the archive](../../decisions/storage/a-handle-without-the-archive.md). The end of the archived blocks is read from the disk at each start.

A shard had the same fault in another form. It held back the slots on its disk while it looked in its archive for those of other shards. It now sends them first.

**Cost.** None. Idle gateways no longer make validators fetch packs at all.

**Tests.** `no_start_payment_poll_or_recent_read_waits_for_archived_blocks` and `a_start_knows_without_the_archive_which_blocks_are_there_and_finds_all_others`.
