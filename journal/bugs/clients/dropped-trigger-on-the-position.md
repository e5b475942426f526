# The export went on without a trigger on its position

**Found by** [an independent test, run by a model](../../reviews/testing-tails-and-the-seals-memory.md). Books that a trigger for `UPDATE` of the position kept missed a payment once that was dropped. Disabling it did stop the export.

**Cause.** The seal counted only the triggers for `INSERT` of rows.

**Fix.** It counts the same triggers as the check for disabled ones.

**Cost.** To drop such a trigger for good takes `export-tables adopt --without-trigger`.

**Test.** `no_row_is_written_while_a_trigger_on_the_position_is_dropped`.
