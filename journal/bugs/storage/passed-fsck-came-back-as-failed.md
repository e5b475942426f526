# A passed `fsck` counted as failed after a power cut

**Found by** an independent test of power cuts, run by a model.

**How it showed.** `fsck` exited with 0, and the machine lost its power seconds later. The next start said that the
check had failed, and searched the whole archive.

**Cause.** The note `fsck-has-failed` was removed without a sync of its folder.

**Fix.** Both places that remove it sync the folder.

**Cost.** One sync.

**Test.** `the_note_of_a_check_that_has_passed_does_not_come_back_in_a_power_cut`.
