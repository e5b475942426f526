# An export called true rows refuted, or spun, after its position was moved back

**Found by** an independent review of [the late check](../../decisions/clients/the-exports-late-check.md), run by a model. No release had the bug.

**How it showed.** Nobody lied, and one mirror of three was down. The owner deleted the last rows, set `next_slot` back and adopted the tables there. The export then said that signers had lied, and demanded a `DELETE` of the whole table. If the tail began after the new position and had no rows, it never wrote and never ended. Going back with the `adopt` of 0.4.0 gave the false verdict too.

**Cause.** The tail did not say where its digest ends. It was taken to end at `next_slot`, and only this release's `adopt` dropped it when that moved. But the owner and 0.4.0 can move it too.

**Fix.** The tail stores its end. Reading the position drops a tail that ends elsewhere, so no caller ever sees one. The digest also depends on the view keys, so the rule that drops it when `parties` is reset has moved from `adopt` to the same place.

**Cost.** One more number in the position. Moving the position still ends the late check of the rows before it, which is a known issue.

**Test.** `however_the_position_is_moved_back_into_the_tail_or_before_it_the_export_goes_on`.
