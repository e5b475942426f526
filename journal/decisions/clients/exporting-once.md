# Exporting once

## The problem

A firm wants its payments in a table, each once. The exporter, the database and the validator can each die at any
moment, and a database that fails over to a standby loses commits that it has confirmed. The log also holds copies of
payments, and the first copy may lie before the place where an exporter resumes.

## The options

Only the last was built. The others were ruled out on paper.

| the position is kept | what goes wrong |
| --- | --- |
| in a file of the exporter | It cannot move together with the rows. `ON CONFLICT DO NOTHING` hides the repeats, but rules out `COPY`, and a database that loses commits leaves a gap for ever. |
| as the highest slot among the rows | A consumer that deletes what it has handled gets it again. A quiet topic is read again from its last payment at each start. |
| **in a row of the database, moved in the transaction that adds the rows** | Whatever the database loses or restores, it loses or restores both. |

**Each write is safe by itself.** It locks the position's row, copies only the entries from there on, and moves it. A
lock for the whole session would also keep two exporters apart, but the spare would have to find out that the first is
dead, and then look back for earlier copies before it could start. Now both run, and whichever has a slot first writes it.

**The database does not decide what is a copy.** A unique index on the key would let anybody void a payment by using its
key first, and one on the envelope's hash would stop working once rows are deleted. The exporter uses the library's reader,
which applies rule E3, and reads back from its starting point as far as the payments that it meets require.

**A write must not restart the wait for a page.** The exporter gathers the next rows while it writes. If the end of a write
drops the pending read, the reader's timeout starts anew each time, and it never leaves a frozen validator. So the read is
a task that outlives the write, and a test freezes a validator.

## What was measured

A new table took 500,000 payments of 250 bytes at 211,000, 215,000 and 217,000 rows a second, verified, for 3.2 to 3.8 µs of the
exporter's processor each. That was PostgreSQL 15 with its default settings and four validators, all on one busy machine, and
a table that fits in memory. It says nothing of a table with a day's 13 billion rows.

The main test kills exporters 30 times, the server 10 times and validators 8 times, under load. Triggers slow each write so that
most kills fall inside one, and the server is set to lose confirmed commits. Every row is then compared with the log. In
one run that was 10,564 rows, without 1,452 copies and 3,004 late payments.
