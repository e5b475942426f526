# A short outage of the witness made a validator ask for its commands again

**Found by** an independent test of the validators' core, run by a model. It suspected the second form from reading, and our test of every cut showed it.

**How it showed.** After `--gone` and `--moved`, the bucket failed for 8 s just after the first note. The validator then asked for `--moved` again. In the second form, a cut in a later change of witness made it ask for `--gone` again.

**Cause.** `--moved` left its word as a note. The first stamp replaced that note one write before the gap was cleared. And retiring a witness erased its list of gone ones before its successor had stored that.

**Fix.** The first write of a takeover copies the word into the lineage, so that word and gap end in one write. The disk drops its own links to gone witnesses before the one that knows of them is retired.

Two simpler fixes would fork the log. A later stamp cannot stand for the word, even with the journal's mark: an old copy of the witness has such a stamp for a backup of its own age.
And the successor cannot store the list early, since [it could outlive its truth](../../decisions/recovery/one-witness-at-a-time.md#what-the-plan-missed).

The same test found that the word, in the place of a true note, let a snapshot from before the first witness pass. Such a disk now counts any word as a lost note.

**Cost.** After a cut in that change, the validator no longer looks out for the gone witness's return.

**Test.** `after_any_cut_in_any_runbook_the_newest_disk_votes_unaided_and_no_older_one_does` cuts each runbook after each write, twice in a row.
