# The export never counted its rows

**Found by** a reading of the code, by a model. The test of every alteration added the position and the columns' types.

**How it showed.** With a `BEFORE` trigger that returns null for some rows, the export exited 0 without them. A trigger or a rule that skips the position's update left rows beyond the position. After `ALTER slot TYPE float8`, the binary `COPY` stored each slot's bits as a float.

**Cause.** The exporter took a statement that had not failed for one that had done its work.

**Fix.** A write compares the count of its `COPY` with the rows that it has sent. If they differ, it counts the new rows in the sealed tables, so a trigger may still divert them to child tables. Every update of the position returns whether it has stored its values, and [the columns' types are checked](../../decisions/clients/checking-the-exports-tables.md).

**Cost.** A trigger that books a row and then drops it must now let it in, and delete it afterwards. One that diverts rows needs `SELECT` for the exporter, and costs a count at each write.

**Test.** `after_each_alteration_and_a_crash_the_export_is_whole_or_refuses_until_that_is_mended`.
