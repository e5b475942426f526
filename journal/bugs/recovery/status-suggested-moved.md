# `status` suggested the command that can fork the log

**Found by** [a newcomer's trial of the manual](../../reviews/the-manual-tried-by-a-newcomer.md), and shown by an
independent test, run by a model.

**How it showed.** Two validators were restored from backups. Their notes and their logs offered `--moved` as the
way to skip a recovery, and with it the log forked.

**Cause.** Four messages named the command. A validator prints them just when it cannot tell its disk from a backup.

**Fix.** They now say that the validator recovers, and name a section of the runbook. That says to bring the other
validators back first, and what an operator must know before vouching.

**What is left.** A false `--moved` still forks the log, and
[no rule can check it](../../decisions/recovery/one-witness-at-a-time.md#why-no-rule-can-do-more). A vouched disk could wait
for all n − 1 peers, as a first start does. That stops the fork when nobody lies, but the command exists for the day on which
over f witnesses are lost, and one dead validator would then end the cluster.

**Cost.** None.

**Test.** `assert_waits_for_the_operators` in `old_disks.rs` requires that neither the status nor the log names it.
