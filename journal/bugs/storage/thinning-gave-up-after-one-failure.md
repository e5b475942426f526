# Thinning without a reserve gave up after one failed deletion

**Found by** reading the store, and then reproduced on a disk in memory.

**How it showed.** A full disk had no reserve, and one deletion in place failed for want of room. The log was never thinned again, though the next such deletion would have worked.

**Cause.** So as not to upload a segment again and again, thinning first proved that it could replace the manifest. That takes room for a second file, which the deletion in place does not.

**Fix.** Thinning remembers which segment it has uploaded, and repeats only the deletion. Eviction already did so.

**Test.** `a_deletion_that_has_failed_once_is_tried_again_without_a_reserve`.

**A suspicion that was wrong.** One bad head of a frame costs nothing, and a running validator does not rewrite a segment for it. We feared that a later flip in the other head would lose the frames behind it unseen.
`flips_in_both_heads_of_a_frame_in_turn_cost_only_what_peers_can_restore` tries that in the first frame of every segment and of the journal. No promise is lost, and the rest is listed for repair.
