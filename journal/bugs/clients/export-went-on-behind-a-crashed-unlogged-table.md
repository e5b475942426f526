# The export went on behind rows that a crash had taken from an unlogged table

**Found by** reading, after [unlogged tables were refused](export-to-an-unlogged-table.md).

**Cause.** The flaw was looked for only in the present. `SET UNLOGGED`, a crash and `SET LOGGED` between two runs left none.

**Fix.** The seal remembers the file of each table that has had rows. It breaks if that table is now empty, in another file, and the server has started or recovered since the position last moved. [The decision](../../decisions/clients/what-the-seal-remembers.md) has the options.

**Cost.** A `TRUNCATE` and a restart between two looks of the exporter cannot be told from that, and take an `adopt`.

**Test.** `a_table_that_a_crash_has_emptied_while_it_was_unlogged_stops_the_export`.
