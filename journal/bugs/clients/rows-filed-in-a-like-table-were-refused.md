# A trigger that files rows in a table of its own stopped the export

**Found by** the control of an independent test against outside systems, run by a model. [A fix](export-never-counted-its-rows.md) had caused it, and no release has it.

**How it showed.** A trigger moved each row to a table for its day, made with `LIKE tidelog`. 0.4.0 exported that, and the new exporter refused.

**Cause.** Rows counted as arrived only in the table and its children.

**Fix.** They also count in a logged table with all the export's columns that this write has filled. Counting any insert by a trigger would have let a booking of other rows hide a dropped one. So did counting all its rows from the first slot on, as a second independent test showed with a table that two exports share. The write now looks for the very positions that it has sent.

**Cost.** One more query in a write whose `COPY` has counted too few. The exporter needs `SELECT` on such a table.

**Test.** `a_trigger_may_move_rows_to_another_table_only_if_that_keeps_them_whole`.
