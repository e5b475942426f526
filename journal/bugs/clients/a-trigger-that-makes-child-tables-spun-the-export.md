# A trigger that makes child tables spun the export

**Found by** an independent test against outside systems, run by a model.

**How it showed.** With a trigger that creates a child table for each day, the exporter said nothing for 70 s, rolled back 2,500 times, and wrote 40 MB of WAL for five rows.

**Cause.** A write read the catalogue again after its `COPY`, and started over if that had changed. Its own `COPY` changed it every time.

**Fix.** [The second reading is gone](../../decisions/clients/checking-the-exports-tables.md). Rows that went to a table which was not checked count as missing, so the write is undone once, and the exporter exits with the remedy: create the children beforehand, and adopt the tables.

**Cost.** None, since such an export never got a row through.

**Test.** `a_trigger_may_file_rows_in_a_child_table_that_is_sealed_but_not_in_one_that_it_creates`.
