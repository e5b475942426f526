# A restore under `export --follow` booked payments twice

## How it showed

An independent test of the clients restored a dump with `dropdb`, `createdb` and `psql`, at a firm that deletes the rows that it has booked. 200 payments were booked 300 times.

## Cause

The exporter reconnected to the empty database, created its tables and began at slot 0. The position in the dump then failed to load.

## Fix

A process that has seen its tables never creates them. It says that they have gone, and waits through the stages of a restore: missing tables, an empty position and missing rights.
A first fix waited for rights only after it had seen the tables missing, and a second test showed that a quick restore is never seen so.
Exiting would not do, since a supervisor would start a new process, which cannot tell a restore from a first run.

## Test

`an_exporter_waits_for_its_tables_while_a_dump_is_restored` in `cli/tests/cluster/export/restores.rs`.
