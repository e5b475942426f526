# A shard that could not list its slots had them all archived twice

**Found by** a model's review of the shards, and kept as a known issue.

**How it showed.** A shard restarted while its archive was down. After 10 s its coordinator dealt all its slots again, and the second copies stayed.

**Cause.** The audit took a missing answer for "I have none".

**Fix.** It asks again for as long as that shard is heard, and gives up after an hour, so that an archive which never comes back holds up no repair for good.

**Cost.** What another shard loses meanwhile is fetched again only then. Readers get it from the validators, and `unheld_slots` stays above 0.

**Tests.** `a_shard_that_restarts_while_its_archive_is_down_has_nothing_downloaded_again` and
`what_one_shard_has_lost_is_fetched_once_another_can_list_its_slots_again`.
