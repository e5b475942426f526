# A new disk downloaded the whole log if the mirrors had shards

**Found by** an independent test of an old cluster, run by a model, and by a developer's soak of an hour.

**How it showed.** An empty validator among ten downloaded 517 MB for a share of 124 MB. Once its own blocks had moved to its archive, a busy machine restored 100 slots a second.

**Cause.** Shards answered no request for shares, so each batch was rebuilt from k chunks. That needed the batch's block at hand, and archived blocks were fetched forwards while restoring goes backwards.

**Fix.** Shards code shares, and rebuilding needs no block. [The decision](../../decisions/storage/restoring-from-shards.md) has the options, the figures and the costs.

**Tests.** `a_new_disk_downloads_about_its_own_share_from_shards`, `old_blocks_that_restoring_wants_from_the_newest_back_come_a_thousand_slots_a_round` and `a_long_gap_is_filled_in_stretches_side_by_side_and_only_one_search_falls_back_on_its_end`.
