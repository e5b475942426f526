# Rows that arrived while a trigger was dropped were never booked

**Found by** reading, when [the export's checks](../../decisions/clients/checking-the-exports-tables.md) were written.

**Cause.** A dropped trigger counted as no longer wanted, so `DROP` and `CREATE` in two transactions lost the rows between them.

**Fix.** The seal remembers how many triggers for `INSERT` each table has, and a write waits while one has fewer. [The decision](../../decisions/clients/what-the-seal-remembers.md) has the options.

**Cost.** To drop such a trigger for good takes `export-tables adopt --without-trigger`. If one is dropped and an unrelated one is added, the export takes that for a replacement.

**Test.** `no_row_is_written_while_a_trigger_is_dropped`.
