# What the seal remembers

## The problem

The guards see what is added to the tables, and [a write's checks](checking-the-exports-tables.md) see their present state. Three bugs were about something that had gone between two writes: [a trigger](../../bugs/clients/export-went-on-without-its-trigger.md), [the rows of an unlogged table](../../bugs/clients/export-went-on-behind-a-crashed-unlogged-table.md), and [a table of the books](../../bugs/clients/export-beside-books-that-were-restored-alone.md). Only a memory can show that.

## The rule

The seal ends with a word in JSON that says what the tables have had. A write compares before it copies, and adds to it afterwards. Where the catalogue cannot tell a loss from something harmless, the export stops and asks, since that costs a command and the other error costs payments.

| where to keep it | verdict |
| --- | --- |
| A new column. | Every export would stop at the upgrade until its owner adopts it. |
| The JSON in `landmark`. | It comes back in a dump, where object ids mean nothing. |
| **The seal.** | It ends when the seal does, and 0.4.0 takes it for a partition that has gone. |

| for triggers | why not |
| --- | --- |
| Remember their names. | A rename, and the documented replacement in one transaction, would stop the export. |
| Remember their functions. | So would a replacement by `book_v2`. |
| Count only those that have seen a row. | A trigger that is dropped before the first payment would be missed. |
| **Count them for each table, but for those of extensions.** | Chosen. A dropped partition takes its count along, and `pg_repack` is an extension. So the three exceptions that had kept us from this are one. |

| for unlogged tables | why not |
| --- | --- |
| Forbid `SET UNLOGGED` by a foreign key or a publication. | The first also forbids `TRUNCATE` and `DROP`. The second needs a right on the database, and comes back in dumps. |
| Stop whenever a table has become empty. | Owners may truncate it, and some do every night. |
| Guard `DELETE` and `TRUNCATE`, to learn which emptying was meant. | Every role that deletes would need rights to the position, and would wait for each write. |
| Store the time of the last recovery at each write. | PostgreSQL 14 waits for its statistics collector to read that. It is now read only when a table is found empty in a new file. |
| Read every table's size at each write. | That locks them all, also in an idle exporter. Only the tables that have a new file, or were empty, are measured. |

The server's start time alone would miss the crash of one session, after which the server recovers under the same first process. That resets its statistics, whose time of reset therefore counts too.

## Cost

A write makes as many round trips as before, and one more when the memory has changed. An export of 100,000 sealed payments of 200 bytes by topic, with a trigger that books each, took 1.62, 1.43 and 1.42 s before, and 1.40, 1.53 and 1.42 s after. Those were alternating runs of development builds on an overloaded machine, with PostgreSQL 15, which is the only version that was tried.

The exporters of 0.4.0 and of this release also wrote one table in turn, and each went on without a command. The earlier one erases the memory.
