# A backup from before the first witness voted beside an empty one

**Found by** an independent test of the witness.

**How it showed.** Two of four machines were rebuilt from their founding folders, or from snapshots of 0.3.0, with empty witnesses. Both voted at once, and one position got two valid receipts.

**Cause.** A journal that named no witness expected nothing of one, so nothing vouched for it, and every copy of it stayed good for ever.

**Fix.** Such a disk needs the stamps of all its peers, a recovery, or the operator's word. [A first witness](../../decisions/recovery/a-first-witness.md) has the options.

**Tests.** `founding_folders_that_are_put_back_beside_empty_witnesses_do_not_vote` and `a_founding_needs_no_operator_once_all_run_and_later_starts_need_only_a_quorum`.
