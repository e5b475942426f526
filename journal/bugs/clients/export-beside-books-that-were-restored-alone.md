# The export went on beside books that were restored alone (partly open)

**Found by** the design of [the seal](../../decisions/clients/sealing-the-export.md#what-no-rule-can-remove), which also shows that no fix is possible while the books are in another system.

**How it showed.** A trigger books a payment in `wallet`, and `pg_restore --clean -t wallet` takes that table back. The next export exited 0, and the payment was never booked again.

**Cause.** The seal covered the exporter's two tables, and nothing told the exporter what the books are.

**Fix.** After its `COPY`, a write finds in `pg_locks` the tables that its triggers have written, which takes no right. The seal remembers their names and object ids, and breaks when one of those names is another table's. [The decision](../../decisions/clients/what-the-seal-remembers.md) has the options.

| what is done to the books | rows go back | new object id | new file | the export |
| --- | --- | --- | --- | --- |
| `pg_restore --clean` | yes | yes | yes | stops |
| `TRUNCATE`, and a load | yes | no | yes | **goes on** |
| `DELETE`, and a load | yes | no | no | **goes on** |
| `VACUUM FULL`, or a column's new type | no | no | yes | goes on |
| a migration that copies the table and swaps the names | no | yes | yes | **stops** |

A first attempt had rejected this, since a dated partition of the books would stop the export when it is dropped. Going by the name mends that: a name that is gone stops nothing.

**Cost.** Such a migration takes an `adopt`, and so does a job that recreates a logged table which a trigger writes. A write with rows and triggers makes two more queries, in the round trips that it makes anyway.

**What is left.** The two kinds of load, a restore of one partition, tables that only a deferred trigger writes, and a restore before the first row after an `adopt`. Each kind of load [looks like something harmless](../../../docs/internals/impossibilities.md#books-that-go-back-alone), and costs the payments since the backup, in silence. We also considered refusing a `--next-slot` beyond the log's end, which is the one false word that can be proven false. `adopt` does not read the log, and an exporter would see it only until the log has grown that far.

**Tests.** `books_that_are_restored_alone_stop_the_export`. `books_whose_rows_are_loaded_again_in_place_stop_the_export` is expected to fail.
