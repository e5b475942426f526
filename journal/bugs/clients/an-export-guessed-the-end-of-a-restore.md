# The export guessed when a restore was over

**Found by** an independent test of the three earlier fixes, of which [this](export-took-a-new-server-for-the-old.md) was the last.

## How it showed

- Under `export --follow`, 300 rows were exported and 200 booked, with no error. Once `pg_restore --clean -j2` had brought back the trigger on `tidelog` before a second trigger that it leads to.
  Once `pg_restore --data-only` had refilled the position before the table that the trigger updates.
- The exporter ended when its trigger read a materialized view, which a restore refreshes last.
- It waited for a trigger that had been dropped on purpose, if the server restarted within 10 minutes.

## Cause

It took the return of its own tables' triggers and constraints for the end of a restore. Nothing in a database marks that end, and a restore can be several commands with pauses between them.
It also kept what it knew in memory, so a new process knew nothing.

## Fix

The exporter no longer tries to see the end. It sees that there has been a restore, and waits for the operator.

Each write stores its transaction's id in the position's row, as the `seal`. PostgreSQL keeps that id too, as the row's `xmin`. The two agree after a crash, a failover, a copy of the files and `VACUUM FULL`.
A restore inserts the row in its own transaction, so they differ. The seal also names the server, since all new servers count transactions from the same number, and the table of the entries, which can be replaced alone.
`UPDATE tidelog_position SET seal = txid_current()` mends it.

Tables that have no triggers, and had none, book nothing. They go on unaided once their keys are back and neither `pg_restore` nor `psql` is connected.
Those signs also cover a trigger that was created just before the dump, while no exporter ran. A new process creates no tables while `pg_restore` is connected.

The list of remembered triggers, its timer and the server's start time are gone.

| option | why not |
| --- | --- |
| Wait for the triggers of all tables. | It misses a restore of data alone. |
| Wait while `pg_restore` is connected, for all tables. | It misses a restore in several commands, and one that fails and is resumed. |
| Wait for the operator whenever the position goes back. | A failover would need a person. A new process cannot see it, and nor can any if the log was idle since the dump. |
| Wait for the operator after every restore. | It stops those who have no trigger, and have relied on 0.3.0's manual, for no gain. |
| A flag for the operator's word. | It would stay in a service's unit, and answer for every later restore. |

## What a test of this fix found

The first version kept only whether there had been triggers, and the operator's word erased that. `pg_restore -t` ends without an error and without triggers, so after the word 20 of 30 rows passed unbooked, where the former rule had waited.
The row now lists the triggers in a column that the word leaves alone. Going on without one takes another statement. A list is stale only if a trigger was dropped while no exporter ran, and then only after a restore.
The test is `the_operators_word_lets_no_row_pass_by_a_trigger_that_the_restore_has_left_out`.

A role that may not read `pg_stat_activity` could not start at all. Letting it create tables blindly lost bookings in a second test, during `pg_restore --clean`. It now exports, creates nothing, and needs the word after every restore
(`a_role_that_may_see_no_sessions_exports_but_takes_no_restore_for_finished`). A unique index now passes for a key. The word has no effect in a savepoint, so the remedy says to run it outside a transaction.

The upgrade overwrote an owner's own column `seal`. It now refuses, as for `payer` (`a_table_that_cannot_be_migrated_is_left_alone_and_the_remedy_works`).
A review found that a restore could add a trigger and end between the look at the tables and that at the sessions, so the tables are looked at again. No test reaches that moment.

## Costs and limits

With triggers, one statement is needed after a restore, `pg_upgrade`, a move by logical replication, or a rollback to an exporter of 0.3.0. The position has two new columns, and its version is 5. A write makes as many queries as before.

A new process cannot tell an empty database from a first run, nor unsealed tables with their keys from an upgrade. If `psql`, or `pg_restore` under another `PGAPPNAME`, is restoring those at that moment, it goes ahead. It does not wait for `psql` there, since operators have one open at most first runs.
To close that, creating and upgrading would each need a command of their own, which would break every script for 0.3.0. `an_exporter_that_starts_while_psql_loads_a_dump_of_the_last_release_waits` is expected to fail.

## Tests

In `cli/tests/cluster/export/restores.rs`: `an_exporter_waits_until_a_restore_has_refilled_the_table_that_its_trigger_updates`, `an_exporter_that_starts_during_a_restore_waits_for_triggers_and_views`,
`an_exporter_waits_for_a_view_that_a_restore_refreshes_after_the_triggers`, `an_exporter_waits_for_its_triggers_at_a_new_server`, `a_new_trigger_a_full_vacuum_and_a_crash_are_not_taken_for_a_restore`
and `tables_are_neither_created_nor_refilled_while_a_restore_is_connected`.
Two tests of the former rule are gone. One took a dropped trigger and a restart for a new server, which is the third symptom above, and the other was about the names of awaited triggers.

A later independent test found that a dump from before the upgrade lists no triggers, so `pg_restore -t` of it left 20 of 30 payments unbooked under a running exporter. The rule that this one replaced had caught that.
A process now falls back on the triggers that it has last seen, if the row has no list. `a_follower_misses_its_trigger_after_a_restore_from_before_its_upgrade` shows it. A new process still cannot know.
