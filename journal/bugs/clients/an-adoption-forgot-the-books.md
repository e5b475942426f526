# An adoption forgot the books (partly open)

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). Books that were restored after an adoption, and before their next booking, went unnoticed.

**Cause.** Only the seal named the books, and an adoption makes a new one. The old one is usually null by then.

**Fix.** The position's `landmark` also has their names, and an adoption looks them up again. A write of 0.4.0 erases both columns' additions, so that case is in the known issues. Mending it would take a new column, and so a version of the tables that 0.4.0 refuses.

**Cost.** One more update of the position when a trigger first writes a table.

**Test.** `books_stay_watched_through_adoptions`, and the expected failure `books_that_are_replaced_before_a_trigger_was_seen_to_write_them_stop_the_export`.
