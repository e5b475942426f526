# The export goes on beside books that were restored alone

This bug is open.

**Found by** the design of [the seal](../../decisions/clients/sealing-the-export.md#what-no-rule-can-remove), which also shows that no fix is possible while the books are in another system.

**How it shows.** A trigger books a payment in `wallet`, and `pg_restore --clean -t wallet` takes that table back. The next export exits 0, and the payment is never booked again.

**Cause.** The seal covers the exporter's two tables, and nothing tells the exporter what the books are.

**The attempt.** That proof does not cover books in the same database, so we tried to find them and to seal them too. A write can find them without any right: after its `COPY`, `pg_locks` lists every table that its triggers have written. On PostgreSQL 15 that gave the books, and also a scratch table that the trigger only clears. Guards on those tables are out of the question, since the firm's applications write them all day. That leaves what the catalogue shows:

| what is done to the books | rows go back | new object id | new file |
| --- | --- | --- | --- |
| `pg_restore --clean` | yes | yes | yes |
| `TRUNCATE`, and a load | yes | no | yes |
| `DELETE`, and a load | yes | no | no |
| `VACUUM FULL`, or a column's new type | no | no | yes |
| a migration that copies the table and swaps the names | no | yes | yes |

Each kind of restore looks like something harmless, or like nothing. Sealing the object ids would catch one kind in three. It would also stop the export at every such migration, and whenever a dated partition of the books is dropped. So we did not build it.

We also considered refusing a `--next-slot` beyond the log's end, which is the one false word that can be proven false. `adopt` does not read the log, and an exporter would see it only until the log has grown that far.

**Test.** `books_that_are_restored_alone_stop_the_export` is expected to fail.
