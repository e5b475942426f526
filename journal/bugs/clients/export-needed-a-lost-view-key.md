# An export could not be moved past payments whose view key was lost

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). After the manual's steps for accepting a hole, every run still asked for the key of a slot before the position.

**Cause.** The tail had been made to outlast a move of the position. The exporter read it and the skipped slots as it reads rows, and so opened their payments, though the digest is of sealed bytes.

**Fix.** The reader passes over the sealed payments before the position, and still hashes them. They also no longer count as left out for their parties.

**Cost.** None.

**Test.** `a_tail_and_the_slots_that_a_move_skips_need_no_view_key`.
