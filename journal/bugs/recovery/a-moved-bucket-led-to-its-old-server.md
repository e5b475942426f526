# A retired witness in a moved bucket led to its old server

**Found by** an independent test of the operator's runbooks, run by a model.

**How it showed.** A validator changed its witness to a folder, moved its bucket to another server with a full sync, and made that its witness again. It then waited for the old server, whose witness it had retired itself.

**Cause.** The sync copied the retired lineage, and every copy linked to its original.

**Fix.** A copy of a retired lineage links only to its successor. If the original takes over again, it retires that successor, so the links still lead there.

**Test.** It is one of the runbooks of `after_any_cut_in_any_runbook_the_newest_disk_votes_unaided_and_no_older_one_does`. The random histories copy retired witnesses too.
