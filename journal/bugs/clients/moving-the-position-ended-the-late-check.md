# Moving the export's position ended the late check

**Found by** reading, after [a moved position had been called refuted](a-moved-position-was-called-refuted.md).

**Cause.** That fix dropped the tail whenever the position no longer ended where the tail did, or `parties` was null. A false row just before the new position then stayed.

**Fix.** A tail is compared over its own slots, wherever the position is, and is dropped only if it lies wholly beyond that. After a move back the exporter reads to the tail's end without writing, compares, and stores the part before the position. The digest is now of the payments as the log has them, so view keys no longer matter.

**Cost.** The first run after a move forward reads the slots that it skips. After a move back into the tail, a lie in the deleted part stops the export too, and true rows before it are exported again.

**Test.** `a_false_row_is_found_wherever_the_position_has_been_moved_since`.
