# The runbook for more than f lost disks stopped at the first gap

**Found by** an independent test of the operator's tools.

**How it showed.** Among validators that only vote, two survivors could rebuild 33 of 34 saved transactions. The runbook exported 3, and then had the operators found a new cluster.

**Cause.** Both of its exports read the retrieved prefix, which ends at the first slot with fewer than k chunks. One survivor that had missed one early batch was enough.

**Fix.** The program could already do it: a validator that only votes rebuilds any single batch for a receipt. The runbook has a step for that now. A read that skips slots would have been a new way to end up with gaps, in every reader.

**Test.** `survivors_that_only_vote_give_what_lies_behind_a_slot_that_they_cannot_rebuild` follows the step.
