# Sealing the export's tables

## The problem

The exporter guessed from sessions and catalogues whether a database was new, upgraded or being restored. Five fixes in a row each had a next variant, and these were left:

| what happened | how we knew |
| --- | --- |
| Old rows in a truncated table left a gap, and the export exited with 0. | a test that was expected to fail |
| An exporter that started while `psql` loaded a dump created or migrated tables, and rows passed by the trigger that books them. | the same |
| An old position beside deleted rows booked those again after the operator's statement. | an independent test |
| A table that was replaced between that statement and the next run went unnoticed. | by reading: the statement sealed only its own transaction |
| `pg_repack` stopped the export, and the message spoke of triggers that did not exist. | a reproduction. The seal rested on the row's `xmin`, which `pg_repack` cannot keep. |

[The earlier page](../../bugs/clients/export-went-on-behind-old-rows.md) said of the first that no fix is possible, since old rows look like rows that their owner has deleted. That was our wrong guess. The two *states* look the same, but the two *histories* differ by a load, and a trigger sees a load.

## The rule

The exporter writes only under an intact seal, and only `tidelog export-tables` makes one. `create` is for a first export. `adopt` is for everything else, and takes the first slot that the books lack.

- Triggers, the *guards*, clear the seal at any insertion into the rows and at any write of the position. The exporter's transaction passes them with a local setting.
- The seal names the server, the tables, and the object id and `xmin` of each guard's row in `pg_trigger`. A restore makes new guards, and `DISABLE TRIGGER` rewrites that row, even if the guard is enabled again before anybody looks.
  `pg_repack` swaps a table's files and leaves that row alone.
- A write checks the catalogue before and after its `COPY`, since only the `COPY` locks the table of rows.

| option | why not |
| --- | --- |
| Keep `xmin` of the position, and let a process that has seen the row seal it again after a rewrite. | A new process could not, so `pg_repack` between two runs would still stop the export. |
| Only require that the guard is enabled `ALWAYS`. | A script that disables it, loads, and restores its mode would pass. |
| Let the exporter's own `COPY` clear the seal, and seal again. | The guard for rows would then run PL/pgSQL once for every row. A `WHEN` clause is all that runs now. |
| Only a guard for statements. | Logical replication does not fire it, and a new partition does not inherit it. |
| Only a guard for rows. | It misses an empty dump that is loaded into a truncated table. |
| Break the seal at every new partition. | Partitions are made every day by a job. A new one is accepted if it has inherited the guard and has a size of 0, which takes no right to read it. It then [gets the other guard too](../../reviews/attacking-the-witness-and-the-seal.md). |
| A command `migrate` that takes the position as it is. | An old release's tables may come from a dump, and have no guard that would tell. It would be a guess again. |
| Let `adopt` move the position of sealed tables. | The same command from the shell's history would have deleted rows booked again. |
| A primary key and `ON CONFLICT DO NOTHING`. | Rows that their owner has deleted would return. |
| A statement in SQL as the operator's word, as before. | It can neither check the slot against the rows, nor install the guards that a restore has left out. |

It deleted the looks at `pg_stat_activity`, at primary keys and at `relhastriggers`, the triggers that a process remembered, and the lock under which racing exporters created tables.

## What no rule can remove

The exporter is right only if the operator's word is true. Take two histories in which an operator restores the exporter's two tables from a dump at slot 10, whose rows had all been deleted.
In the first, the books are in another system, which has booked up to slot 20. In the second, that system has been restored to slot 10 too. The database and the log are the same in both, byte for byte, and they are all that the exporter can read.
Going on from 10 books twice in the first, and going on from any later slot leaves a gap in the second. So no rule that reads only those two is right in both. It needs an input that tells them apart, and it cannot check that input, or it would not have needed it.
[An independent review](../../reviews/attacking-the-witness-and-the-seal.md#verdicts-on-the-proofs) has checked this argument.

The same pair of histories covers the other parts of the assumption in [guarantees.md](../../../docs/guarantees.md#assumptions):

| the word | the two histories that only it tells apart |
| --- | --- |
| This is a first export. | An empty database that is new, and one into which a dump is about to be loaded. |
| The restore is whole. | Tables without a trigger `book`, and tables whose restore will add it in a minute. A dump of version 5 or later lists its triggers, so `adopt` does check those. In an earlier one it checks the primary keys. |
| The books have not gone back alone. | Sealed tables beside books that are whole, and the same tables beside books that were restored. |

## Costs and limits

A first export and an upgrade each take one command, and tables without triggers now need it after a restore too. A write makes one more round trip than before.

The guard for rows costs the server a `WHEN` clause for each row. A `COPY` of 500,000 rows of 250 bytes into PostgreSQL 15 took 1.37 to 1.97 s without guards (median 1.78), and 1.66 to 2.13 s with them (median 1.83).
Those were five alternating runs of each on an overloaded machine, so they show only that the cost is not large.

Two harmless things break the seal, and so cost a command: an `UPDATE` that moves a row between partitions, and a partition that is created in the moment between a write's check and its `COPY`, and gets rows from that.
A restore of no rows that runs no statement, as from `pg_dump --inserts`, is the very same history as a `TRUNCATE`, and counts as one.
An owner who sets `tidelog.writing` by hand, or rewrites the guards' function, is not seen. The guards are against mistakes.

## Tests

`export::restores`, `export::partitions` and `export::migrations` among the tests of real processes, and the case `exporter` of the promises.
